# A source is told that no reply is waiting while one is held back

    Findings: new
    Status: fixed
    Test: OneHostTest

T10 broke once at 8aa87bd4, in `load2` with seed 52104.

One of two hosts had a full disk, and both seem to have answered. A confirmed reply, which the source had already been shown twice, was held back. `tip replies` succeeded, and said both of these:

> A reply may be waiting. It is not shown until a second server can confirm that its author still works there.
>
> No reply is waiting on the servers that answered.

The second is false, and is the last thing printed. Nothing was lost: `--delete` left the reply alone, and the next visit showed it.

**The cause.** `SourceThread.whyNoReplies` asked only whether the listing was complete, and not whether a reply was withheld. The page used the same sentence.
Why the full disk left the author unconfirmed was not traced. She had been in the roster from the start.

**Cure.** A reading that holds a reply back is not complete, since some host has not given the roster. It says that there may be more, and that none was found: `aReplyThatIsHeldBackIsNotCalledAbsentThoughBothHostsListedIt`.
