# A plain copy of a mailbox in use is often of no use as a backup

    Findings: new
    Status: open
    Test: RollbackTest

**How it showed.** Found with [the false confirmations](bug-torn-copy-confirms-lost-mail.md), in the same 300 copies, each made across one to four commits.

211 were refused as damaged. That is said plainly, and the file is left as it is, but the mail that was in it before the copy began cannot be read either.
Others were not noticed to be copies, which [is mended](bug-torn-copy-goes-unnoticed.md).

By reading, a `-journal` file that was copied at another moment than its database can also give the header a later time than the messages have, so that a false key is kept.
So can a header that is read in the middle of a commit. And the stamp does not show a copy across acknowledgements alone, or across the first mail after an upgrade, if it is put beside the original's witness with no change since it ended.

**Cause.** A file that is copied while it changes has pages of different times. Hosts and desks salvage the rows that still verify, and a mailbox does not.

**Why it is open.** No salvage was attempted. It would find acknowledged messages as well as waiting ones, could not tell which are missing from a stream, and would break the rule that a mailbox's file is never overwritten.

`aCopyOfARunningMailboxHasTheMailFromBeforeItBegan` shows the first fault, and is marked as expected to fail.
