# One failed read put zeros in a backup, in place of a sound chunk

    Findings: new
    Status: fixed
    Test: AttachmentStoreTest

**How it showed.** Found by the second reader of the cure for [a bad sector](bad-sector-blocks-backups.md), which had caused it, on real processes. The desk had the only copy of a file, and one read failed with `EIO` during a backup.
The backup succeeded, and the desk that was restored from it lacked the file. The first desk could still read it, but called it damaged, and told the journalist to ask a colleague for it. Without the fault, both had it.

**Cause.** The first failed read counted as damage.

**Fix.** A chunk is tried three times. One that fails them all cannot be told from a bad sector, and the warning now says that a new backup may lack the file. `aReadErrorThatPassesIsNotTakenForDamage` fails with one try.

**Cost.** A bad sector takes three times as long to give up on.

**Not taken.** Failing the backup if a chunk that was just verified cannot be copied. A disk with many weak sectors might then never be backed up.

**Rerun.** On real processes, there is no warning, and the restored desk has the file.
