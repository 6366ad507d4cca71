# A damaged id makes a host erase a letter that is intact

    Findings: new
    Status: fixed
    Test: FlippedBitTest, DamagedHostTest

**How it showed.** Found by the second reader of [the cure for damaged rows](damaged-rows-unnoticed.md), on real processes, once. One bit flips in the `id` of a letter's row on host 1, and host 2 loses its disk.
The tip is gone, and the desk is told that the hosts may have lost mail. By reading, another host that has the letter makes it good, and before that cure nobody could list it either.

**Cause.** The host rebuilt its index from the damaged row, and deleted the body, which no row then named. More widely, each earlier cure mended one structure by trusting another.
By reading, a lowered `chunks`, a tombstone's `expires` or `kind`, and an id in `bodies` did like harm. [A damaged row number](damaged-row-number.md) was seen to.

**Fix.** One rule replaces those cures: only what verifies itself is trusted, and all else is made from it.

- On any sign of damage, `Salvage` fills a new database with each body, tombstone and directory that still verifies, and that file takes the old one's place. `RowScanner` finds them without SQLite, so a damaged b-tree, schema or header costs nothing. The old file is overwritten.
- The structure is checked at the start before anything is written, before the sweep erases, and before a file that no row names is deleted.
- A write that would change a page which was damaged while the host ran is rolled back, and repeated after a salvage. For that, the scrub keeps each page's CRC-32C in memory.

A flipped bit now costs at most the record that it is in, with its lengths and overflow pointers, and the host logs it. If the bit is in the file's version number, the host takes it for another version's, does not start, and leaves it as it is.

**Test.** `FlippedBitTest` flips a bit in each byte of a small store, but only one in 256 amid zeros or ciphertext. It does so with the host stopped, and with it running and about to write. `-DeveryBit=true` flips all eight.

**What failed.** The first form had no checksums. With every bit flipped under a running host, seven in the headers of pages made the next write overwrite a neighbouring record.

**Options that lost.** Salvaging through SQL loses every row under a damaged page. Checking the whole file before each write takes time in proportion to the file.

**Cost.** No format changes. The structure is checked at a start, and twice a day. A scrub follows each commit of a host or a desk, and not only those that delete. Inserting 7 kB took 2.0 ms where it took 1.8 (real, three alternate runs of 1,000 each, on a busy machine).
A salvage holds up requests while it copies the database, without the files, and needs as much free space as that has. With less, what SQLite can read is served, nothing is written, and the host does not catch up.
An upload that was unfinished at a salvage is kept until it expires. A host whose directory is lost at a start has only the roster in its key, as with an empty disk, until a peer or `publish` gives it the newest. If that roster names a host that has gone, `publish` needs `--abandon`.

**Rerun.** On real processes, once each: a bit in an id, and both cases of a damaged row number. Both hosts caught up, host 1 logged the damage, every waiting tip was shown, and the deleted one was not.

**Attacked.** On real processes, a salvage was killed at each of six syncs and at its rename, and failed at seven syncs and three reads. The next start had every record each time. An only host that had lost its directory showed nothing to a removed journalist, and took no tip.
Found: [another newsroom's key erased everything](wrong-key-erases-host.md), [a failed salvage did harm](failed-salvage-spreads-damage.md), and [a large host starts late](large-host-starts-late.md). Power cuts, another program's locks, and rows that a sender forges inside a letter were only considered by reading.
