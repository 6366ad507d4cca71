# After a salvage had failed, a desk erased an intact letter, and a host wrote on or stayed closed

    Findings: new
    Status: fixed
    Test: SalvageTest, DamagedVaultTest, DatabaseTest

**How it showed.** Found by the second reader of the cures for [a host's](damaged-id-erases-sound-mail.md) and [a desk's](damaged-page-locks-desk.md) damaged database, on real processes, once each.

1. One byte was damaged in a desk's index, and its disk had room for half of the vault. `desk list` then erased a letter. With room for a copy, it erased none.
2. A host with a damaged page and as little room changed the damaged file. It also began its copying anew 386 times, each time with a line in the log.
3. One sync failed as a host opened its database again. Every request then failed with "database connection closed".
4. A kill during a salvage left a draft with copies of the records. By reading, it was unlinked without being overwritten, as was that of a salvage which filled the disk. If the next start found no damage, it stayed.
5. One failed read of a sound vault made the desk warn of a damaged record at every later unlock.

**Cause.** The pages' checksums are noted at each opening, so they vouched for damage that was already there. Nothing opened the database again once that had failed. SQLite reports a failed read as damage, so the salvage could not count the records, and left a blank for a lost letter.

**Fix.**

- After a failed salvage nothing is written. A host tries again before each write, and reports the damage once. A desk tries at its next unlock.
- A host's next request opens a database that was left closed.
- A draft is overwritten before it is removed, and each opening looks for one.
- A desk reads its whole file, and then opens it again to count the records. A disk that fails again just then still gets the lasting warning.

**Cost.** Until there is room for a copy, a damaged host stores and deletes nothing, and a damaged desk does nothing that writes, so it neither fetches nor deletes. Room must be made by other means.

**A wrong guess.** The first runs of 1 and 2 left too much room: the opening frees the journal's blocks, and the salvage succeeded.

**Rerun.** Cases 1, 2, 3 and 5, and the kills of 4 on a host, on real processes.

**Attacked.** Cases 1, 2 and 3 held on real processes. Cases 4 and 5 were only read. Found: [an interrupt stopped an erasure](interrupt-stops-erasure.md).
