# A desk erased any file in its folder whose name began with `desk.db.backup`

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** `desk backup DESK/desk.db.backup-2027-01-06` said that the backup was written, and there was no such file. A copy made by hand as `desk.db.backup` was zeroed at the next command, even when it was the only sound one.
Found by a tester of the operator's tools, on real processes.

**Cause.** [The cure for a killed backup's leftovers](backup-copy-left.md) erased a pattern, and one that people choose too.

**Fix.** The scratch copy is now `desk.db.scratch-for-backup`, and only its exact names are erased. A backup is refused under a name in the desk's folder that begins with `desk.db`.

**A sibling.** A backup written into `attachments` was erased at the next unlock, as a file that no letter links to. That is refused too.

**Cost.** If an earlier program's backup was killed, and this one is the next to unlock the desk, that `desk.db.backup` stays. It has the same name and passphrase as a journalist's own copy, so only they can say which it is.

**Rerun.** Both stories, on real processes.

**Attacked.** On real processes, the copy by hand outlasted a command on a damaged desk. The refused names were only read. Two tests now use the new name of the scratch copy, and are as strict. Nothing was found.
