# A reader of a loading mailbox got `in_use` if a later one came and left

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Found by the second reader of [the loader's cures](small-mailbox-waits-for-large.md), on real processes. A reader waited while its mailbox was checked. A second asked for the same mailbox, and left.
The first was then told that another application had the name open, which was untrue: two runs of two. No mail was touched.

**Cause.** A connection is not read while it waits, so its end was not seen, and the newest request got the mailbox.

**Fix.** When the mailbox is there, the connection is read ahead, by some 32 KiB at most. One whose input has ended goes after the others. It is not closed, so a client that has only shut its output still gets its reply, and the mailbox if nobody else wants it.
One that has left more requests than that still has work for the mailbox, and keeps its turn.

**An option that lost.** A `keepalive` would show who has left, but would come before the reply to `open`, which a simple client takes the first line for.

**Test.** `norTheReaderThatCameBeforeIt` fails without the cure.

**Rerun.** On a real router the first reader got `in_use` without the cure, and the mailbox with it.

**Cost.** Up to three more reads for each opening of a mailbox.

**Attacked** by a second reader, on real processes. While a mailbox loaded, up to four readers stayed, left or shut their output. The one that stayed got the mailbox, unless another had left more than 32 KiB of requests, as said above.
With the mailbox online, 60 readers sent up to 600 requests behind their `open`, and each was answered. Nothing was found.
