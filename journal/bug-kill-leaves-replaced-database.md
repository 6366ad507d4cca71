# A kill right after a salvage left the old database in free blocks

    Findings: new
    Status: fixed
    Test: DatabaseTest

**How it showed.** Suspected by a reader of the salvage, and shown by the next in a unit test, which keeps the old file open and stops at the rename. Its blocks were never overwritten, so what a host or desk deleted later could outlast that.

**Cause.** After the rename, only an open channel led to the old file.

**Fix.** The old file first gets a second name, which ends in `-replaced`. An opening that finds it overwrites it, unless it is still the file in use. `aFileIsOverwrittenAfterAKillOnlyIfItHadBeenReplaced` failed before.

**Cost.** None. It needs hard links, so it does nothing on FAT or exFAT.
