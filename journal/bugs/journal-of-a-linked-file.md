# Deleted rows stayed on the disk if the database was a symbolic link

    Findings: new
    Status: fixed
    Test: ErasureTest

**How it showed.** Found by the second reader of [the cure for rows that stayed on the disk](deleted-rows-stay-on-disk.md), on real processes. `NAME.db` was moved, and a link left in its place. Of 1,500 messages, one and two were in the file after their `ack`, in two trials of two.

**Cause.** SQLite keeps its journal beside the link's target. `Scrubber` looked beside the link, and so learnt of no changed pages. A desk or host also overwrote no journal, which left whole deleted records in it.

**Fix.** `RollbackJournal.of` follows the link, and all three use it. It costs nothing.
