# A mailbox lost confirmed mail that was only in SQLite's log

    Findings: A3, H9, H8
    Status: fixed
    Test: MailStoreTest, MailboxesTest

**How it showed.** After a kill, one changed byte in `NAME.db-wal`, or no such file, left a mailbox with 0 of 20 confirmed messages and no warning. A backup that was put beside an old log lost its mail. One that
replaced a damaged file was called damaged until a restart. And after two `open` requests at once, an outside reader deleted the log that the router was writing to.

**Cause.** Confirmed mail stayed in the write-ahead log until the next `ack`. SQLite takes a bad frame there for a torn write, and drops it with all that follows. A damaged mailbox kept its connection open.
A second load of one file opened and closed it, which cancels the process's POSIX locks.

**Fix.**
- A mailbox has a rollback journal, as the newsroom's files do. That holds only a change that has not been confirmed, and is empty otherwise. All the code that emptied the log is gone. A file with a log is converted when it is opened.
- A damaged mailbox closes its file.
- SQLite now holds a lock only during a transaction, and all of those run on the thread that loads files. So a second load has no lock to cancel.

A checkpoint a second after the last batch leaves a second of confirmed mail unprotected. A checkpoint before each receipt was tried first. But a commit can fit in the log and not in the file, and then no checkpoint succeeds again, so a full mailbox cannot be emptied.

**Cost.** A batch takes about four syncs where it took one (counted from SQLite's documents, not measured). A program that holds a read transaction for more than 3 s makes senders fail with `peer_full`, and an `ack` with `storage`.

**Rerun.** On real processes, the review's `lost_locks`, `mail_in_log`, `restored_beside_log`, `restored_in_place` and `record manners`, and `MailboxIT` and `MailboxCrashIT`. The steps that damage the log now find none. `verify/powercut` was not run.

**Attacked.** A second reader stopped a mailbox of 20 messages in the middle of a batch, and flipped one bit in each of its journal's 17,928 bytes in turn. Every time it showed all 20 or reported damage.
