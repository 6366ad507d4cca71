# A damaged index keeps a mailbox with one copy offline until it is salvaged

    Findings: K78
    Status: fixed
    Test: DamagedIndexTest.andIsMendedUnasked
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** One bit of an index's entry is flipped, and every message is intact. The mailbox says that its file is damaged, and stays offline. At 179b17f6 it mended itself after over 100 of 320 such flips. It now refused all of 840. Nothing is lost or hidden.

**Cause.** The store refuses any file that fails SQLite's check, and never rebuilds an index.

**Fix.** If SQLite's check names an index, that one is rebuilt in a transaction, which is committed only if the whole file is then sound. An index can be the only sign that the table has lost a row, so the others must agree as they are.
A file that stays damaged is checked up to three times before it is refused. Damage to the structure of an index's pages, or to two indexes, still needs `salvage`.
