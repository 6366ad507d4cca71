# One wrong bit on a desk lost a file or a letter that both hosts had

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, on real processes. With a wrong bit in an attachment, `desk read` failed for the whole thread, and the file was never fetched again. With one in SQLite's index, a tip vanished. A backup copied both faults.

**Cause.** A file counted as fetched if it existed. A letter was fetched again only if the vault knew under which tag it was damaged, and a wrong tag hides that. The backup read the records through the index.

**Fix.**

- A file with a chunk that does not decrypt is renamed to `NAME.damaged`, the journalist is warned, and the next check fetches it. Its sound chunks can be read until then. `desk read` goes on with the other files, and `desk backup` reads every file first (`aDamagedFileCostsNoOtherAndIsFetchedAgain`, `aBackupNoticesADamagedFileAndKeepsWhatIsSound`).
- An unlock that finds the index at odds with the table rebuilds it, and keeps the tag under which each record opens (`aWrongBitInOneCopyOfALettersTagLosesNothing`). A backup reads the table alone.
- A letter whose words are in the vault, and whose own record is not, counts as damaged and is fetched again (`aLetterWhoseRecordHasVanishedIsFetchedAgain`).

**What lost.** Renaming the file to `NAME.part` would cut off the sound chunks after the bad one, which may be the last copy. `REINDEX` alone would lose a letter whose wrong bit is in the table's copy of its tag.

**Cost.** A damaged item is fetched whole. A backup reads the files twice. Damage in a file is noticed when it is saved or backed up, and not at each check. An older program cannot open a desk that holds the new warning unshown.

**Attacked.** By a second reader. The wrong bits in a file and in the index were run again on real processes, and both were mended. [A sender could raise the alarm](sender-raises-disk-alarm.md). The rebuilding of the index was otherwise only read.
