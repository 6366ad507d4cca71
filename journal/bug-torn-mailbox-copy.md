# A plain copy of a mailbox in use is often of no use as a backup

    Findings: new
    Status: open
    Test: RollbackTest

**How it showed.** Found with [the false confirmations](bug-torn-copy-confirms-lost-mail.md), in the same 300 copies, each made across one to four commits.

- 211 were refused as damaged. That is said plainly, and the file is left as it is, but the mail that was in it before the copy began cannot be read either.
- 32 were not noticed to be copies, and 5 of those confirmed a message that they lacked. This needs the copy to be put beside the original's witness, with no change to the mailbox since the copy ended.
  A restored folder is always noticed.

By reading, a `-journal` file that was copied at another moment than its database can also give the header a later time than the messages have, so that a false key is kept.

**Cause.** A file that is copied while it changes has pages of different times. Hosts and desks salvage the rows that still verify, and a mailbox does not.

**Why it is open.** No salvage was attempted. It would find acknowledged messages as well as waiting ones, could not tell which are missing from a stream, and would break the rule that a mailbox's file is never overwritten.
Comparing the keys with the header at every start would catch the 5, but reads all keys twice more, and takes a file that an earlier program has used for a copy.

`aCopyOfARunningMailboxHasTheMailFromBeforeItBegan` shows the first fault, and is marked as expected to fail.
