# On a slow line, a router never finished fetching a large table

    Findings: new
    Status: fixed
    Test: FullTableTest
    Found by: a model checking the project, on the way to 3fd9f7bd

**How it showed.** While [a quicker start](../decisions/a-sources-start.md) was tried on narrow lines, in the simulator with 2,400 floodfills. With 500 kbit/s down, one source of 53 had joined after some minutes, and each moved 2 MB in its first 30 s. The table is 0.37 MB, or 6 s of that line.
No network is that large yet. No test had both a large table and a slow line.

**Cause.** Three limits counted seconds, and each that ran out added to the load.

1. A voter that had not answered in 2 s was replaced, in rounds of 0.7 s. Those answers overtake the table's parts. A source got 88 of them, and needs 24.
2. A download was awaited for 5 s. Each voter was then asked for the same router infos.
3. A call failed after 8 s, though its parts went on arriving.

**Fix.** No further voter is asked while parts are arriving. The 5 s count from the latest part of *another* peer's download, so a slow line extends them and a liar cannot extend its own. The call lasts while parts arrive, for 40 s at most.

| 500 kbit/s down | joined | median |
| --- | --- | --- |
| before | 1 of 53 | 72 s |
| the second and a first form of the third | 11 of 29 | about 75 s |
| and the first | 29 of 29 | 14 s |

With 256 kbit/s, 18 of 38 then joined. Keeping the call open after the wait for it has ended made that 36 of 38, in 33 s at the median, where the bytes alone take 17.

**Cost.** A proxy that trickles its parts delays a start by 12 s in `FullTableTest`, where it was 7.5 s. A dead voter is replaced only after the download, which is up to a second later on a fast line.

**What is left.** At 256 kbit/s the last proxy's parts can outlast the 5 s. The fetches that follow fill the line, and some starts then take over the 45 s that a source's program waits. Slower lines were not tried.
