# A database that its owner had set aside as `desk.db-replaced` was erased

    Findings: new
    Status: fixed
    Test: DatabaseTest

**How it showed.** Found by the second reader of [the cure for a killed salvage](kill-leaves-replaced-database.md), on real processes. A journalist renamed `desk.db` to `desk.db-replaced` and restored a backup. The next command zeroed and deleted the renamed file, and said nothing. A host did the same to `host.db-replaced`. Under the ending `-old`, both stayed.

**Cause.** That cure erased a name that people choose too, as [an earlier one](desk-erases-own-backups.md) had.

**Fix.** The ending is now `.scratch-for-salvage`. `aFileThatItsOwnerHasSetAsideIsNotTakenForALeftover` failed before.

**Cost.** None.

**Rerun.** Both stories, and the kills of a salvage, on real processes.

**Attacked.** A second reader ran both stories again on real processes, and the files stayed. A real desk that was killed just after a salvage still zeroed the old file under the new ending. Nothing was found.
