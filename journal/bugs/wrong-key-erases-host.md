# A host that was started once with another newsroom's key erased all its mail

    Findings: new
    Status: fixed
    Test: SalvageTest

**How it showed.** Found by the second reader of [the cure for damaged ids](damaged-id-erases-sound-mail.md), which caused it, on real processes, twice. Both hosts were started with the keys of a trial newsroom, and then with their own.
Every letter and file was gone, and the old database had been overwritten. With the right keys throughout, the tip arrived.

**Cause.** The stored directory did not verify under the other newsroom's key, which was taken for damage. Nothing else verified either, so the salvage kept nothing. Only a file that SQLite could not open was spared in that case.

**Fix.** A file in which nothing verifies is never replaced. The host does not start, and says that the key may be wrong. If the file has no directory, the first 16 bodies decide.

**Cost.** A host whose only record is damaged, such as the directory of an empty store, does not start until its folder is moved away.

**Rerun.** The same case: both hosts refused the key, nothing was erased, and the tip arrived.

**Attacked.** On real processes the case held. Nothing was erased when two hosts swapped keys or shared one, when another program held a lock on the database, or after its `ANALYZE` and `VACUUM`. Those last [made a desk warn](maintenance-taken-for-damage.md), though it had lost nothing.
A wrong clock was only read: a salvage uses none. Found: [a later version's roster was erased](downgrade-erases-roster.md), and [a sender could forge rows](salvage-reads-forged-rows.md).
