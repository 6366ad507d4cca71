# An address with no mailbox can be handed a failed message after a later one

    Status: open
    Test: none in the tree. It was shown only on real processes
    Found by: a model testing the cures after bcc6e46f

**How it shows.** Two relays stall for 5 s, and a library's router is killed and started again. Its message A fails as `unknown`, and its next, B, is acknowledged. The receiver is then handed A, within A's deadline. It showed from Python and from Node, and not in the control.
Promise 1 holds, since A failed, and was on another stream. The libraries' "those to one peer arrive in order" does not.

**Cause.** The new stream says that it [withdraws A](../decisions/series-of-streams.md), but only a mailbox reads that.

**To try.** Let the receiving router end a series' earlier streams when it hands over the first message of a later one. No cure was tried.
