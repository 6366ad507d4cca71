# A damaged index keeps a mailbox with one copy offline until it is salvaged

    Findings: K78
    Status: open
    Test: DamagedIndexTest.andIsMendedUnasked (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** One bit of an index's entry is flipped, and every message is intact. The mailbox says that its file is damaged, and stays offline. At 179b17f6 it mended itself after over 100 of 320 such flips. It now refused all of 840. Nothing is lost or hidden.

**Cause.** The store refuses any file that fails SQLite's check, and never rebuilds an index.

**Not tried.** Rebuild the indexes in a copy, and take that if it passes the check and has as many records as the old indexes named. An index can be the only sign that the table has lost a row, so `REINDEX` alone could hide a loss.
