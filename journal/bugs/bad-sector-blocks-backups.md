# A bad sector in one attachment blocked every backup

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, by reading, and then shown on real processes with reads that fail with `EIO`. A desk whose disk was failing could not be backed up, and did not fetch the file again.

**Cause.** Only a chunk that did not decrypt counted as damage. A failed read ended the backup, both when it verified the files and when it copied them.

**Fix.** A chunk that cannot be read is damaged too: the desk warns, and fetches the file again. The backup has zeros in its place, and all the other chunks. `aFileThatTheDiskCannotReadBlocksNoBackupAndIsFetchedAgain` failed before.

**Cost.** A read error that outlasts three tries has the file fetched again, even if it passes later. Its copy is kept until then.

**A changed test.** `aBackupThatFailsLeavesNoCopyOfTheDesk` used this very fault to make a backup fail. It now has a file that cannot be opened, at the same point, and asserts the same.

**Rerun.** On real processes, the backup is written with the warning, and the restored desk gets the file.

**Attacked.** On real processes, one read failed once, while a backup verified or copied a file that no host had any more. The desk's own copy stayed readable, but [the backup could lack it](passing-read-error-zeroes-a-backup.md).
A bad sector [still stopped a partial download](bad-sector-stops-a-download.md). Both are mended. The changed test is as strict as before: it still fails if the draft is not erased.
