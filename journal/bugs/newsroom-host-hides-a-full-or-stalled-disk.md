# A newsroom host that was full, or whose disk had stalled, was not in trouble

    Status: fixed
    Test: HostTroubleTest
    Found by: reading, after a model testing b664abbb had found the same of [full](full-hosts-report-no-trouble.md) and [stalled](stalled-host-says-it-serves.md) mail hosts

**How it showed.** `hollowmere status` exited with 0 while the host could take no tip. A full one said only that it was nearly full. A stalled one showed its last good status for as long as the stall lasted.

**Cause.** The newsroom's policy never called a host full, and its status was renewed by a task that waits for the disk.

**Cure.** A host is full when a letter of the longest text does not fit. One that has no room only for files still takes tips, and is nearly full. A host is stalled when one step has held its disk for ten seconds, which is read without any lock.

**What it costs.** A monitor may now fire for such a host, and during [the daily check](stalls-under-large-loads.md) of a store of 5 GiB or more.
