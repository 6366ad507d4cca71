# Doing less as soon as the cores are full

2027-01-09. It continues [slowness is not death](slowness-is-not-death.md). Figures are simulated with stand-in cryptography, one run each, unless marked real. Loads are per router and second.

## The problem

When a tenth of the routers die on cores that are 70% busy, the survivors send 2.3 times their calm packets. Only 6% of the extra are builds. Half are probes, echoes and loops.
The busiest relays fall behind, their neighbours suspect them, and the probes keep the cores full. Real runs showed that, and the simulator did not.

## A simulator that shows it

`SharedCores` counted who was computing at whole milliseconds, and most turns are shorter. It now adds up busy time. A start costs `start_cpu_s`, which is **an estimate**:
a start alone takes 0.7 s, and a ramp of eight starts a second took about 2.2 s each, joining included. An attempt to measure it by age failed.

| plan | what it stands for | before the cure |
| --- | --- | --- |
| `starved/large-run` | the run of 40,000 | collapsed |
| `starved/one-machine`, with 500 routers and 150 s | 1,000 real routers on 32 cores, of which 280 messages failed and a restart took 67 s | 353 failed, and a restart took 44 s |

The second is the cheap one, at three to four core-minutes. `large-run` with 500 routers and 38% floodfills ("L5" below) is harsher than the full plan, since more routers have priority.

## What was tried

The switches are on the branch `storm-experiments`. All rows have [the cure for lists](lists-in-an-outage.md), which is now in the tree.

| added, in L5 | peak packets, of a calm 66 | least delivery in 5 s, of about 0.75 | failed |
| --- | --- | --- | --- |
| nothing | 162; 154 with cores to spare | 0.03 | collapsed |
| *cuts*: no sweeps of links, probes back off, fewer echoes and loops, calmer gossip and renewals | 146; 118 with cores to spare | 0.04 | collapsed |
| cuts, and a margin for each late neighbour | 143 | 0.04 | collapsed |
| cuts, and a margin from the upper quartile of lateness | 129 | 0.08 | collapsed |
| cuts, both margins, and slow keepalives | 120 | 0.12 | stopped early |
| those, and the quartile also stops copies and parallel builds | 108 | 0.24 | 39 |
| those, but the router's own lag does that instead | 116 | 0.33 | 4,696 |

So cutting work is not enough, and the feedback must act before queues form. Outcomes near the cliff differ a hundredfold between similar runs.

**Neighbours' lateness is the wrong early sign.** A narrow line makes them late too, and then a router must replace tunnels, not hold back. With a median of 30 ms stopping copies and the quartile slowing builds, `outage`'s p99 went from 2,545 and 3,538 ms to 3,351 and 8,858.
It would also let a quarter of a router's neighbours change what its destinations' peers see.

**The wait for a core is the right one.** A thread that has slept and wakes late has waited for other processes. No line and no work of its own can cause that. In `one-machine` with 500 routers:

| | failed | worst 10 s, p99 | slowest restart |
| --- | --- | --- | --- |
| before | 353 | for ever | 44 s |
| own lag, and a quarter of the neighbours late (seeds 1, 2) | 0, 12 | 3.8, 28 s | 21, 22 s |
| the wait for a core alone (seeds 1, 2, 3) | 0 | 3.2, 4.0, 5.1 s | 13, 14, 13 s |

`Load` now holds that sign and both older ones, and links, tunnels and calls ask it. The relay's rules for lag moved there, and the copy that builds kept is gone. So is the alert mode of links.

**What each cut costs** in the p99 of the 40 s around a fifth's death (150 routers, seeds 11 and 12; 3,093 and 3,148 ms before): no sweeps +8% and +14%, backing off +4% and +10%, fewer echoes +2% and +5%, fewer loops +2% and -1%.
So sweeps stay for several deaths at once, and a stall still probes the outbound tunnels, while there is CPU to spare. All together cost 9% there, on four seeds.

**Guards that held it up.** A dial that backs off made the subnet's overdraft last longer, and `AmplificationTest` failed. It now borrows for the initiations that it leaves out.
Renewing suspected replicas less often was dropped: an endpoint can forge the NACK, and would make records lapse.

## Where it stands

**Real:** 1,000 routers on 32 cores, of which a tenth die within 30 s and return 30 s later. The aim is no failure, a worst p99 of 3 s, and restarts within 20 s. One run in four met it. The old code was not run again.

| seed | commit | failed | worst 10 s, p99 | slowest restart | CPU that the machine's host withheld |
| --- | --- | --- | --- | --- | --- |
| 9811 | c8334b77 | 0 | 5.1 s | 17.0 s | 161 s |
| 9812 | c8334b77 | 0 | 2.4 s | 10.8 s | 7 s |
| 9813 | 791a129a | **34,100** | for ever | never | 8,578 s |
| 9814 | 791a129a | 0 | 6.8 s | 21.9 s | 227 s |

In 9813 the machine had about 13 of its 32 cores. They were full from the first start, messages failed long before the fault, and there were 2,884 violations. It shows that a network which never has enough CPU still accepts what it cannot deliver.
The other three had none.

**`large-run` still fails:** 451 of 100,000 messages on seed 1, with no promise broken. The branch `storm-tuning` has three more cuts. With it none failed on seed 1, but 823 on seed 2, and a restart took 56 s.
With cores to spare the peak was 1.8 times the calm, for the cuts alone.

| p99, ms (150 or 200 routers, about 180 s) | before | after |
| --- | --- | --- |
| `everyday`, seed 11 | 1,347 | 1,445 |
| `storm`, seed 12 | 2,034 | 2,046 |
| `real-lines`, seed 12 | 1,963 | 1,903 |
| `outage`, seeds 11, 12, 13 | 2,545; 3,538; 2,748 | **2,908**; 3,662; 2,695 |

300 seeds of the search, from 7100000, broke no promise.

## Fewer tunnels

A router has 30. With 3.75 addresses that all write, 16 would leave one tunnel each way in each pool. Two sizes were measured, with 200 routers on seed 11, and neither was taken.

| | tunnels | `everyday` p99, ms | its packets | `storm` p99, ms | its packets |
| --- | --- | --- | --- | --- | --- |
| as it is | 30 | 1,347 | 63 | 1,686 | 90 |
| the second pool has one each way | 22.5 | 1,648 | 59 | 2,661 | 83 |
| both pools have | 15 | not run | | 4,370 | 73 |

Two more were rejected by reasoning. Second pools that follow their use save nothing where every address writes about once a minute.
A second pool with no inbound tunnels would have answers sent to the published leases, so a floodfill or the peer's endpoint would see both addresses.

## Next

1. In a collapse, lookups rise from 2 to 9 datagram hops, and to 14 in L5. Bound `Lookup.askAgain` while links are late.
2. The tipping point in `large-run` comes when the dead return. Count what a join costs the survivors.
3. The servers that take most middle hops fall behind first. Let a relay report its own queue for the thread, as it does that for its line.
4. One queue by class was not built. `Lateness` and `SlowNeighbours` are still two estimators behind `Load`, and `LineDelay`, `echoBackoff`, `DialLimiter` and `BuildBudget`'s modes remain.
