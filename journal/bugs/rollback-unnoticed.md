# A mailbox that was restored from a backup told nobody

    Findings: new
    Status: fixed
    Test: RollbackTest, MailboxesTest, MailboxIT

**How it showed.** A mailbox whose files had been put back from an older copy came up as if nothing had happened. Its reader took it for complete, and took repeated mail for new.
This is the part of [R30](mailbox-one-copy.md) that leaves evidence. The loss itself, and a snapshot of the whole disk, are in that file.

**Cause.** All that the mailbox knew was in the contents of its files, which a copy reproduces. The earlier argument, that the disk is the same in both runs, holds only for a snapshot.

**Fix.** The database counts its changes, and an empty file beside it is renamed to that count after each commit, before the receipt. The database also holds that file's inode and time of creation.
A restore over the old files leaves a name that is ahead, and any other brings a file that is not the original. The reader then gets the event `restored` before any message, and the log and `status` say so, for the 7 days of a key.
The reply to `open` has `unbroken_since`, which changes with every restore and with a new file, for a reader that comes later or after an empty disk. Nothing leaves the machine.

**Options that lost.**
- Staying offline breaks promise 4, and brings no mail back. Refusing the reader would keep it from the mail that is there.
- The database file's own inode misses `cp` over the file. A count in a second file's contents goes back with the first.
- Times of last change are moved by `chown` and by backups that make hard links, and cannot be recorded in the commit that moves them.

**Cost.** One more page in each commit, a rename, and one sync of the folder beside SQLite's own. A mailbox that is moved to another disk is reported too, since its copy cannot be known to be the last; so is one on a file system whose inodes change at every mount.
The format gains a table, which older files are given when they are opened. A copy of the whole folder from before that cannot be told from a file that is merely older.

**Rerun.** The tests, `MailboxIT` and `MailboxCrashIT` on real processes. In the plan `clocks`, the reader of the one mailbox that was rolled back was told, and no other was, in 21 restarts. `full-disk` kept every row.

**Attacked.** A second reader found two ways past it. A crash between a commit and its rename left the witness behind until the next change, and that message could then be confirmed by its key, with no change.
A copy from before it then went unnoticed. The witness now catches up at the opening, and `RollbackTest` has the case. And a power cut could undo a rename after its receipt, so the rename is now synced; no unit test can show that.
With both, `verify/powercut/run` met 23 cuts of an ext4 image under load: of 17,341 confirmed messages none was lost or doubled, and there was no false alarm. Its control was not run.
