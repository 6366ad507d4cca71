# Under six floods at once, a router fails an honest user's messages and counts dropped cells

    Findings: new
    Status: open
    Test: verify/harness/run siege

The whole siege kept every rule before 179b17f6, in three runs of 600 messages. It was next run whole at 96b8e96e, since its attacker had meanwhile stopped compiling, and it broke R44 and R45.

| commit | seed | attacks | minutes | messages that failed | visits that failed | reserved cells dropped | links evicted | peak, MiB | cores idle, stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 96b8e96e | 92001 | all six | 10 | **70 of 599** | 0 of 120 | **19,286** | 57,872 | 595 | 14%, 10% |
| 96b8e96e | 92002 | `streams`, `routes`, `downloads` | 3.5 | 0 of 210 | 0 of 42 | 0 | 0 | 388 | 15%, 1% |
| 96b8e96e | 92003 | `sum`, `closed`, `dials` | 5 | 0 of 300 | 0 of 60 | 0 | 12,949 | 222 | 28%, 1% |

Every failure was explicit: 43 `no_capacity`, 16 `timeout` and 11 `peer_full`. Other networks shared the eight cores in all three runs. The halves were run to find the cause, and do not undo the verdict.

**Neither fault was traced.** The first run recorded only totals.

- The counter includes cells on any link that the relay closed, even an attacker's own. `sum` twice left 7,560 frames on a link that it had stalled, and then filled the table of links from the same subnet. Once it also left 4,298 cells at middle hops.
  That adds up to 19,418, which is near the count. So no honest tunnel may have lost a cell, but the same steps dropped none with seed 92003.
- It is not known whether the messages failed for lack of CPU, or in the second flood of streams, which the shorter run did not reach.

**Tried in virtual time.** A stranger stalled a link, left 7,560 frames for it, and dialled 24,000 more from the same address in 40 s, beside an honest tunnel. The relay evicted 18,438 links, passed on all 2,072 honest cells, and counted none as dropped.
So those steps alone do not explain the count. A crowded subnet loses first the links that were heard longest ago, so the stalled one would go only by chance. The siege itself was not run again.

**Run whole again,** with [the second day's admission](../decisions/one-admission.md#the-second-day), seed 81004, on four cores: every row was kept. All 600 messages and 120 visits succeeded, no reserved cell was dropped, and 48,156 links were evicted. The peak was 957 MiB.
A run of six minutes the day before was clean too.

**The count came back** at b4609645, seed 741014, on five cores that were 68% busy: 19,040 cells, while all 600 messages and 120 visits succeeded. The counter was read every 5 s this time.
It rose only twice, by 234 and by 18,806. Both times `sum` was opening its 16,200 links, and the relay evicted over 4,000 in those 5 s. `Relay.countLossesOn` counts all that an evicted link held, and all that waited for it.
The honest user had sent under 600 kB in all, so nearly all of those cells were the attacker's own. Whether any was honest is not known, since the counter does not say whose a cell was. The first run's failed messages are still untraced.

**Since then** [a link that has tunnels' datagrams on it is evicted only as a last resort](loaded-link-is-evicted.md), which is the likely source of the count. The siege has not been run again.
