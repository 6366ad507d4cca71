# A restore into the old folder was corrupted by the old journal

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, on real processes. A desk was killed in a commit, its `desk.db` was moved away, and a backup was restored into that folder. The restore reported success, and the desk then failed with `SQLITE_CORRUPT`.

**Cause.** A folder counted as vacant if it had no `desk.db`. SQLite played the old journal into the new file. Even without a crash, the restored desk would erase the old one's later attachments, to which none of its letters link.

**Fix.** `desk restore` and `desk init` refuse a folder that has a `desk.db-journal`, as every used desk has. A restore that was killed leaves none, so it can be run again. `noDeskIsMadeInTheFolderOfOneWhoseVaultWasMovedAway` shows it.

**Cost.** Whoever has removed only `desk.db` must choose another folder.

**Attacked.** A second reader ran the first case again on real processes: the restore is refused, and says why. Nothing was found.
