# A backup that was killed left a copy of the desk, and nobody was told

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

If `desk backup FILE` was killed, or the power failed, `FILE.draft` stayed. With the passphrase it showed tips that were deleted later.

**How it showed.** Noted with [the cure for a backup that fails](failed-backup-leaves-draft.md), and shown by a later reader on real processes, 2 times of 2, with a kill at the rename. The next command said nothing of it.

**Cause.** Nothing runs after a kill, and the desk did not record where a backup was going.

**Fix.** The draft is now `FILE.NUMBER.unfinished-backup`, and an encrypted note in the desk's folder has its path before anything is written to it. The next unlock overwrites and removes it. If it is out of reach, as on a stick that has been pulled out, a stored warning names it.

Two earlier cures that erased by name [destroyed](desk-erases-own-backups.md) [people's files](set-aside-database-erased.md). Here the number is random, so another stick has no such file, and a draft that its owner has renamed is left alone.
A removed desk's note can name only a file with that ending, and one that is a link of either kind is left alone.

**Tests.** `norDoesOneThatIsKilledOnceTheDeskHasBeenOpenedAgain` and `aKilledBackupThatIsOutOfReachIsNamedUntilThatHasBeenShown` fail without the cure. The first now also wants zeros in the draft's blocks.

**Rerun.** On real processes, with a kill at the rename, the next command erased the draft. With the folder moved away, it named the draft.

**A first try** kept the path in the vault. A damaged vault takes no changes, and would have been backed up without it.

**A sibling.** A stick that was pulled out during a backup kept its draft, unannounced. That now gives the same warning.

**Cost.** A backup needs one more block on the desk's disk. A kill just after the rename, or a power cut soon after it, gives a warning of a file that is not there. Until the warning has been shown, earlier programs cannot open the desk.
A kill before the note leaves an empty file. A backup's name must be some 35 bytes shorter than the longest that it could have before.
Nothing knows of a `FILE.draft` that an earlier program left.

**Attacked** by a second reader, on real processes. A backup was killed, interrupted or given an I/O error at its syncs, and its folder was moved away. Each draft that held anything was erased or named.
But [a removed desk's note could erase the desk that stays](note-of-backup-erases-a-desk.md), which is fixed. No power was cut.
