# A backup that is killed leaves a copy of the desk, and nobody is told

    Findings: new
    Status: open
    Test: DeskRecoveryTest

If `desk backup FILE` is killed, or the power fails, `FILE.draft` stays. With the passphrase it shows tips that are deleted later. Destroy it as you would an old backup.

**How it showed.** Noted with [the cure for a backup that fails](bug-failed-backup-leaves-draft.md), and shown by a later reader on real processes, 2 times of 2, with a kill at the rename. The next command said nothing of it. `norDoesOneThatIsKilledOnceTheDeskHasBeenOpenedAgain` shows it.

**Cause.** Nothing runs after a kill, and the desk does not record where a backup was going. Only another backup under the same name removes the draft, and that does not overwrite it.

**Options.** None was built.

- The desk could record the path, and erase the file at its next opening. By then the stick may be absent or another, or the draft may be a whole backup that its owner relies on. Two earlier cures that erased by name [destroyed](bug-desk-erases-own-backups.md) [people's files](bug-set-aside-database-erased.md).
- A stored warning could name the draft. It removes nothing, and must not keep a desk that cannot be written from being backed up.
- A file that has no name until it is whole needs Linux's `O_TMPFILE`, which FAT lacks.
