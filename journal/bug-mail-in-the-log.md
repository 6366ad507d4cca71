# A mailbox lost confirmed mail that was only in SQLite's log

    Findings: A3, H9, H8
    Status: fixed
    Test: MailStoreTest, MailboxesTest

**How it showed.** After a kill, one changed byte in `NAME.db-wal`, or no such file, left a mailbox with 0 of 20 confirmed messages and no warning. A backup that was put beside an old log lost its mail. One that
replaced a damaged file was called damaged until a restart. And after two `open` requests at once, an outside reader deleted the log that the router was writing to.

**Cause.** Confirmed mail stayed in the write-ahead log until the next `ack`. SQLite takes a bad frame there for a torn write, and drops it with all that follows. A damaged mailbox kept its connection open.
A second load of one file opened and closed it, which cancels the process's POSIX locks.

**Fix.**
- `MailStore.store` checkpoints before it returns, so the log is empty whenever a receipt goes out. A checkpoint that another reader blocks reports that in a row, not as an error. It is now an error: the batch is taken back, and nothing is confirmed.
- A damaged mailbox closes its file. That writes no mail into it, since the log is empty.
- `Mailboxes` loads one name once at a time.

A checkpoint a second after the last batch was rejected: it leaves a second of confirmed mail unprotected.

**Cost.** A batch takes about four syncs where it took one (counted from SQLite's documents, not measured). A program that holds a read transaction for more than 3 s makes senders fail with `peer_full`.

**Rerun.** The tests.
