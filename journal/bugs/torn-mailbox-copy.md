# A plain copy of a mailbox in use is often of no use as a backup

    Findings: new
    Status: fixed
    Test: RollbackTest

**How it showed.** Found with [the false confirmations](torn-copy-confirms-lost-mail.md), in the same 300 copies, each made across one to four commits.

211 were refused as damaged. That is said plainly, and the file is left as it is, but the mail that was in it before the copy began cannot be read either.
Others were not noticed to be copies, which [is mended](torn-copy-goes-unnoticed.md).

By reading, a `-journal` file that was copied at another moment than its database can also give the header a later time than the messages have, so that a false key is kept.
So can a header that is read in the middle of a commit. And the stamp does not show a copy across acknowledgements alone, or across the first mail after an upgrade, if it is put beside the original's witness with no change since it ended.

**Cause.** A file that is copied while it changes has pages of different times. Hosts and desks salvage the rows that still verify, and a mailbox does not.

**An attempt, which failed.** A trial salvage read such copies with `RowScanner`, as hosts and desks do, and kept each message whose checksum was right. It was given 300 copies of a mailbox with eight streams, each torn across one to four batches or acknowledgements. SQLite's check refused 280.

| of those 280, after the salvage | |
| --- | --- |
| had all that was confirmed before the copy began and still waited, and no gap | 93 |
| had a gap in a stream, with later messages behind it | 187 |
| of those, lacked a message that was confirmed before the copy began, and still waited | 128 |

SQLite moves rows between pages, so a row can be in no page of the copy. The salvage cannot tell those copies from the good ones, since a repeated key also leaves a gap in `seq`. The keys of the lost messages would confirm them, and without its keys the mailbox would store others twice.
So it would turn a plain refusal into a mailbox that skips mail. It would also break the rule that a mailbox's file is never overwritten.

`aCopyOfARunningMailboxHasTheMailFromBeforeItBegan` shows the first fault, and is marked as expected to fail.

## Settled

A mailbox [with hosts](../decisions/mailboxes-on-the-store.md) needs no backup. With one copy, a torn one is still refused, but `open` with `salvage` now reads it. The two objections to that have gone or are met: a key is stored in its message, so a lost message is never confirmed by its key, and the damaged file is kept.
`aCopyOfARunningMailboxHasTheMailFromBeforeItBegan` passes, torn at every page.

**What remains.** A row that moved between pages during the copy can be in none of it. No reader of that file can bring it back, and the stream then has a gap. The mailbox says `restored`, and salvages nothing unless it is asked.
