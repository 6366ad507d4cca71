# A killed backup left a copy of the desk in its folder

    Findings: B16
    Status: fixed
    Test: DeskRecoveryTest

`desk.db.backup` was removed only in a `finally`, so it could outlive threads that were later "erased from this computer". It is now
overwritten and removed after each backup and at each unlock, with its journal and its draft. That costs one more pass over the copy.

The review's story was run again on real processes, and passed.

**Attacked.** By reading: the copy, its journal and its draft are all matched, and are erased before the passphrase is tried. Nothing was found.
A tester later found that it [erased too much](desk-erases-own-backups.md), and the copy now has another name.
