# A desk that an earlier version made, and never opened, warns falsely of lost mail

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it shows.** Found by a tester of the operator's tools, on real processes, 2 times of 2. `desk init` under 1e7b7c09, an upgrade, and the first `desk list` says that the desk cannot confirm that the hosts have kept their mail. It says so once, and nothing is lost.

**Cause.** A desk without a generation is taken to be just restored, since backups leave that record out. That version wrote none until the first check.

**Why it stayed open.** Such a desk has the same records as one restored from a backup that was made before the first check, and that one must be warned (`aBackupFromBeforeTheFirstCheckDoesNotHideALoss`). `desk restore` could leave a mark instead, but has no passphrase, so it would be a file beside the vault. A desk that an earlier version had restored would lack it, and miss a true warning. That is worse than this false one, so it was not built.

`aDeskThatAnEarlierVersionMadeAndNeverOpenedIsNotWarned` shows it.

**Cure.** On [the store](../decisions/newsroom-clients-on-the-store.md) a desk keeps no checkpoint, so it no longer matters whether it was restored. It is warned only if the hosts report a break, and a migration is none.
The test now passes, and `UpgradedDeskTest` opens a desk that 179b17f6 made and never opened. `aBackupFromBeforeTheFirstCheckDoesNotHideALoss` passes too.
