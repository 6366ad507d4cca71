# A backup that failed left a copy of the desk

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2. `desk backup` failed on a full disk, and left `FILE.draft` there unannounced. It kept the disk full, and with the passphrase it showed a tip that was deleted later.
A restore onto a full disk also left its draft, and blamed the backup's file.

**Cause.** Neither removed its draft after a failure, and one handler took the errors of both paths.

**Fix.** A backup that fails overwrites and removes its draft. A restore removes its drafts, and names the folder that it could not write. `aBackupThatFailsLeavesNoCopyOfTheDesk` and `aRestoreThatCannotWriteNamesTheFolderAndLeavesNoDraft` fail without that.
The tester's full disk is now left empty.

**Cost.** None. [A backup that is killed](killed-backup-leaves-draft.md) is another bug.

**Attacked.** A second reader ran a backup, and a restore, onto full disks, on real processes. Neither left a draft, and the restore named its folder.
