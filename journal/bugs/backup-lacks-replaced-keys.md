# A backup that was made after damage to the desk's keys could not open later tips

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2. One bit of the key chain flipped, and the journalist made a new backup at once, as the guide asks. The desk that was restored from it could not open a tip of day 66.

**Cause.** A desk drew a new chain in memory, and stored it only when a new week began. The backup copied the damaged record, so each copy drew a chain of its own. A damaged prekey was likewise replaced only at the next check.
A check that replaced the chain also ended the warning of damage, perhaps before anyone had seen it.

**Fix.** A backup first stores the new chain, and draws the missing prekeys. A check or a backup that replaces the chain leaves a stored warning, which asks for a new backup.
`soDoesOneThatIsMadeAfterKeysWereDamaged` and `aCheckThatReplacesADamagedChainLeavesAWarningForTheNextPerson` fail without that. The tester's story now reads the tip.

**Not done.** The chain is not replaced at the unlock, since one bad read would then destroy a sound one. A desk that cannot be written is still backed up as it is, and keeps its warning of damage.

**Cost.** Earlier programs cannot open a desk that holds the new warning, until it has been shown.

**Attacked.** A second reader ran the tester's story again on real processes, and the restored desk read the tip. But [a backup that failed had ended the warning of damage](failed-backup-hides-new-chain.md). Damaged prekeys were only read.
