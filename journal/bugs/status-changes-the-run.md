# Reading a router's status changed what it did

    Findings: Q4
    Status: fixed
    Test: SimulationTest

**How it showed.** Calm seed 49 had 3,008 failures, but none with `--status 5`.

**Cause.** `RelaySample` merges its lists when it is next read, and the result depends on the table of floodfills. A change of the table marked the result as stale only if the table was small. In a larger network the sample
therefore depended on when it was first read, and `status` reads it.

**Fix.** Every change of the table marks it as stale. The first guess was another read of the same cache, between two changes of the lists. That was wrong too, and is mended, but it did not change the run.

**Cost.** One more merge for each change of the table, and only if the sample is then read.

**Rerun.** The test compares whole histories with and without `status` at every step. Its first scenario, in which no floodfill left the table, passed without the fix.

**Attacked,** by reading only. `UnconfirmedFloodfills` forgets its votes when the table reaches 160 subnets, and that alone does not mark the sample as stale. The same answer nearly always does, by its list of relays, and no run has shown a difference.
