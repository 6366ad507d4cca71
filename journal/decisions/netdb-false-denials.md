# "Not found" for a live address, and the load of an absent one

*2027-01-05.* Everything here is simulated or in virtual time.

## After a partition

**The problem.** `./hollowmere sim scenarios/chaos.json --routers 2000 --seed 813` failed 26 messages as `not_found` at `7d5b5f7f`. I had guessed at the floodfills that restart from old disks.
The history showed that they failed in the half minute after the partition healed, nearly all to one destination that had been on the large side. The readers' and the owner's tables take in the
returning floodfills at different times. A reader who was first asked floodfills that had been away for 75 s, and they truthfully said that they had nothing. That most of this record's replicas
were among them is inferred: the history does not name replicas. `HealedPartitionTest` builds that case, and fails in the same way.

| option | |
| --- | --- |
| Warm up again whenever the table changes by a quarter | Rejected on paper. Every floodfill would stop denying after every storm, and lookups of absent addresses would be retried for 45 s when the network can least afford it. |
| Warm up again when the table grows | Rejected on paper. Others can learn of a floodfill a round before it learns of them. |
| **Deny nothing while the table is under half of its recent size, and for 45 s afterwards** | Only the small side is affected, and it knows before the partition heals. |

The cost: if more than half of all floodfills die for good, a message to nobody times out, for ten minutes, where it would have failed at once. A partition that lasts longer than that, or cuts exactly in half, is not covered. Seed 813 has not been run again to its end.

## A quorum is not enough

A reader stopped at six denials of eight. But honest replicas lack a record too, if they are the owner's guard or the owner's table differs, and then five liars were enough (`DeadHotKeyTest`, seed 62).
Seven of nine would have allowed for one guard, and no more. A reader now asks all eight after its second miss, and waits for the other two until their timeouts. One honest holder that answers is enough.
A lookup of an absent address costs ten requests in place of eight, and a dead replica delays its result by one timeout.

## A crowd at an absent address

With half of the routers floodfills, the busiest had over six times the mean ([the command](netdb-cost.md#a-crowd-at-an-absent-address), with `--set floodfill_share=0.5`). That entry blamed the cache nodes' subscriptions,
and I had meant to replace them by a tree. Counting requests by kind showed that this was wrong. The eight busiest floodfills together, on seed 71:

| 10 s from | asked directly | as cache nodes | `FETCH`, `WATCH` and `ATTEST` |
| --- | --- | --- | --- |
| 10 s after the death | 1,072 | 420 | 584 |
| 20 s | 2,952 | 490 | 63 |
| 50 s | 406 | 632 | 209 |

- Cache nodes began to watch at 19 s, when no replica could yet sign a denial, and the next collection came 12 s later. In between, every new reader asked the replicas. Now a replica signs when its record stops being fresh.
- A reader that could not use the cache node it drew asked a replica, and after that one denial the other five. It now draws again.
- Replicas also served as cache nodes for their own key. Readers now avoid them.

| busiest floodfill over the mean, worst minute | seed 71 |
| --- | --- |
| before | 6.23 |
| after (`7dc2a874`), with all eight replicas asked | 2.84 |

A replica that is still warming up signs nothing, so for that time every new reader asks it.
