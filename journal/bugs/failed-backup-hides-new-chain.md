# A backup that failed replaced a damaged key chain, and nobody was told

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by the second reader of [the cure for backups after damage](backup-lacks-replaced-keys.md), on real processes. One bit of the chain flipped, and `desk backup` then failed on a full disk. The desk gave no warning after that, though no backup had its new chain. Without the backup, it warned of damage.

**Cause.** Storing the new chain ends the warning of damage, and only a check raised the one that takes its place.

**Fix.** A backup raises it too, before it stores the chain. `soDoesABackupThatReplacesItAndThenFails` failed before.

**Cost.** The warning also follows a backup that succeeds, so it asks for a new one "unless you have just done so".

**Rerun.** A backup that fails and one that succeeds, on real processes. Both left the warning.

**Attacked.** A second reader ran the backup onto a full disk again, on real processes, and killed three more at each sync of the desk's database. The next command always warned, of the damage or of the new chain. Nothing was found. No power was cut.
