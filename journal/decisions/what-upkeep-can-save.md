# What cheaper upkeep can save

2027-01-10. It continues [the flatter path](flat-path.md) and [what links can save](what-links-can-save.md).

## The problem

A message costs twice Tor's CPU, and the aim is 1.5 times, so a quarter less. **It is missed, and nothing in the tree changed for it.** One design was built, and lost. Two more were measured at their ceilings, and so not built.

## Where the packets and wake-ups go

**Simulated**, with the counters of `b3c0b4c7`, for each router and second. *Busy* is `steady` of [the comparison with Tor](../measurements/against-the-release-and-peers.md), with `traffic.sam`, 100 routers and seed 7.
*Idle* is `everyday` with 1,200 routers, 60% floodfills and almost no messages.

| | busy: packets | wake-ups | idle: packets | wake-ups |
| --- | --- | --- | --- | --- |
| cells and datagrams | 26.7 | 24.7 | 2.5 | 2.5 |
| requests at floodfills | 2.5 | 0.8 | 2.1 | 0.4 |
| lone acks, and the timers that they void | 26.9 | 4.6 | 5.4 | 2.1 |
| keepalives | 7.4 | 0.3 | 11.4 | 1.4 |
| the rest | 3.8 | 5.6 | 4.4 | 3.8 |
| all | 67.3 | 36.0 | 25.8 | 10.2 |

A busy router sends 3.8 cells a second into its tunnels. About 3.0 are messages, their receipts and their openings. So keepalives are many packets but few wake-ups, and renewals, by arithmetic, about a tenth of the wake-ups.
The one thing that could touch all rows is to let packets share a wake-up.

## A standing rest lost

A router [rests between turns](resting-on-full-cores.md) only on full cores. Here it always does.

| simulated, busy, `99fa7e5d` | wake-ups | p50, ms | p99 |
| --- | --- | --- | --- |
| no rest | 36.0 | 468 | 1,040 |
| 10 ms | 30.0 | 550 | 1,150 |
| 20 ms | 25.8 | 619 | 1,298 |

A quarter fewer turns cost a third of the median wait. And on real routers the end of each rest is a wake-up of its own, so the CPU did not fall at all.

## The ceilings

**Real**: four networks of 30 routers side by side on four cores of a shared machine, with SAM clients, `steady` without churn, 190 s of warm-up and 220 s of traffic. No message failed.
Such young and small networks cost more for each message than those in [the performance page](../../docs/performance.md), so compare only within a column. Differences under about 3% are noise.

| CPU for each message, ms | seed 61 | seed 62 | packets, against the first row |
| --- | --- | --- | --- |
| as it is | 19.7 | 20.7 | |
| a rest of 10 ms, `4f28c460` | 20.5 | 22.2 | −2%; +8% |
| no quick keepalives on any link | 19.3 | 21.2 | −11%; −4% |
| a third of the renewals, `367edcf6` | 19.8 | 19.7 | −4%; −6% |

The last two rows cannot ship: one finds a dead tunnel in 20 s, and the other breaks promise 3. They bound what any design that kept those could save.
**Keepalives that cost nothing would save about 2%, and renewals that cost nothing about 7%, on the better seed of each.** Among 30 routers tunnels share links, so a large network has up to three times the keepalives.

## What stands in the way

Three networks side by side, in the same way, on seed 62 at `a07b7fa8`. It is one run, and no message failed.

| | messages | CPU, s | for each message, ms |
| --- | --- | --- | --- |
| Tor 0.4.9.11 | 4,831 | 48.5 | 10.0 |
| Hollowmere | 4,831 | 107.4 | 22.2 |
| Hollowmere with a fiftieth of the traffic | 65 | 36.0 | |

**The messages alone cost 15.0 ms each, which is 1.5 times all that Tor spends.** So the aim would need routers that cost nothing when idle, or cheaper turns for the messages' own cells.
A message and its receipt stop at fourteen routers, and each stop is a turn with cold caches, at [2.8 times a bare relay's price](flat-path.md#where-the-rest-goes). Fewer stops would be shorter tunnels. Sharing turns costs waiting, as above.
What is left is denser code that routers share, which this JVM does not offer without a compiler in each process.

The idle third is more than the two ceilings explain. It includes the compiler's work in processes that are three to seven minutes old, and was not divided further. That is the next thing to measure.
