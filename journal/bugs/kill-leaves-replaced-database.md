# A kill right after a salvage left the old database in free blocks

    Findings: new
    Status: fixed
    Test: DatabaseTest

**How it showed.** Suspected by a reader of the salvage, and shown by the next in a unit test, which keeps the old file open and stops at the rename. Its blocks were never overwritten, so what a host or desk deleted later could outlast that.

**Cause.** After the rename, only an open channel led to the old file.

**Fix.** The old file first gets a second name, which ends in `.scratch-for-salvage`. An opening that finds it overwrites it, unless it is still the file in use. `aFileIsOverwrittenAfterAKillOnlyIfItHadBeenReplaced` failed before.

**Cost.** None. It needs hard links, so [a disk without them has a cure of its own](killed-salvage-without-links.md).

**Attacked.** A second reader killed a real desk and a real host at the link, the rename, the first write of zeros, the unlink and three syncs of a salvage, for two kinds of damage. The desk was also killed while it erased the leftover, and had its link, rename and syncs refused.
No tip was lost, and the old file was zeroed each time, unless the disk refused the zeros themselves. But [the second name was one that people choose](set-aside-database-erased.md).
No power was cut. The cure trusts the count of a file's links, and no network file system was tried.
