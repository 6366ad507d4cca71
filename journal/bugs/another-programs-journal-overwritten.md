# A desk or host overwrote the journal of another program's transaction

    Findings: new
    Status: fixed
    Test: ErasureTest

**How it showed.** Found by the second reader of [the cure for rows that stayed on the disk](deleted-rows-stay-on-disk.md), by reading, and shown in a unit test. Another program, such as `sqlite3`, had begun a change when the file was opened. It rolled back and made another change, and the file then failed SQLite's check.

**Cause.** `Database` overwrote the journal without holding SQLite's write lock. That is older than the scrub, but it went on to do so even when the scrub had just failed to get the lock.

**Fix.** It overwrites the journal only under the write lock.

**Cost.** While another program holds that lock, opening waits 6 s, and erasing is put off until the next commit.
