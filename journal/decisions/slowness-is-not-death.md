# Slowness is not death

2027-01-09. It continues [doing less when everybody is late](lateness.md). Simulated with stand-in cryptography, unless it says real.

## The problem

[Routers on shared cores did not recover](../bugs/collapse-on-full-cores.md). Earlier simulations of that were full from their own start. `scenarios/starved/busy-cores.json` tips over a calm network:
60 routers use about 40% of two cores. For 20 s they have half a core, and a fifth of them are dead. Then all is as before.

    ./hollowmere sim scenarios/starved/busy-cores.json --seeds 10

On none of ten seeds had it recovered two minutes later. Temporary counters gave these means over five seeds, for 20 s each:

| | calm | 100 to 120 s after the fault's end |
| --- | --- | --- |
| packets | 65,855 | 175,848 |
| probes and repeated initiations | 272 | 34,262 |
| dials, and those that failed, though nobody was dead | 32, 0 | 2,433, 1,067 |
| floodfills declared dead | 0 | 480 |
| directory frames | 787 | 29,439 |
| publications' datagrams | 3,011 | 5,118 |
| builds | 14 | 714 |

Every process gets the same share of a full core, so the busiest few fall seconds behind while the median neighbour is in time. A dial gave up after 2.3 s, so those few were dead to everybody. Each death changed a table, and each change fetched every list again, from the same few.

## The options

A review proposed that every link wait 15 s. That was not built. It would make every real death cost 15 s, also where nobody is slow, and the guards' rules and promise 4 were made for 2.3.
So patience follows evidence: **a timeout that destroys state is extended by how late live neighbours have just answered.** Where none is late, nothing changes.

Each row adds to the one before. About 7,000 messages count in the first three, and 5,000 in the others, which stop 40 s sooner.

| | seeds | failed, mean | seeds in which a restart missed 45 s | slowest restart, s |
| --- | --- | --- | --- | --- |
| as it was | 10 | 4,053 | 10 | never |
| links remember slow neighbours, and wait for the worst delay that two subnets show (`SlowNeighbours`) | 4 | 1,305 | 4 | 79 |
| calls, builds, echoes and loops wait for it too (`AdaptiveTimeout`) | 5 | 1,070 | 5 | 77 |
| a train's spread that the thread's own lag explains is no measurement | 5 | 525 | 3 | 57 |
| publications back off; late replies stop lookups' hedging; gossip waits for its answers | 10 | 290 | 1 | 46 |
| a stall of our own line is no evidence; a probe's gap takes 2 s of the delay at most | 10 | 383 | 1 | 46 |
| **lateness lasts until the busiest have recovered**, and builds for a route obey it | 10 | 278 | 0 | 44 |

The first step alone ends the collapse. The third was a surprise: starved relays measured their lines as narrow, and sent 4,000 notices to leave, where 60 are left. The second step's gain in failures is within the noise,
but it cut the tunnels lost to missed echoes and loops from about 300 to 10. Seeds differ by a factor of five or more, so the last three rows are hardly apart either. The sixth was needed for safety: see below.

## New seeds

On seeds 101 to 120, which had no part in the choices, no promise broke. But the slowest restart took 44.98 s. From 62 to 782 of about 7,000 messages failed.
From 60 to 80 s after the fault, the mean of packets was 1.05 times that of the same seeds with no fault, and builds were half as many.

## Real processes

The same file under `bench`, on two cores that were 50 to 55% busy when calm. The routers keep one of the two, so the starvation is milder than in the simulator, and most of the overload is from twelve JVMs that start at once.
So the old code breaks promise 4 there, but **does not collapse for good**. A larger real plan that does is still wanted. One run each; the first was of bac96f4a's router.

| | seed | failed | restarts over 45 s | the slowest, s | live tunnels given up | packets a second: before the fault, and 60 to 120 s after |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1 | 14 | 22 of 41 | 56.1 | 33 | 3,074; 3,520 to 4,722 |
| after | 1 | 0 | 0 | 35.3 | 0 | 3,008; 3,364 to 3,948 |
| | 7102 | 0 | 0 | 44.1 | 0 | 2,916; 3,591 to 4,073 |
| | 7103 | 0 | **2 of 43** | **45.3** | 4 | 2,920; 3,750 to 4,088 |

That is up to 1.4 times the earlier packets, where the aim was 1.25. The offered load is still growing when the fault begins, and no real run without a fault was made to compare with.

## What it costs

100 simulated routers, a warm-up of 60 s, seeds 9701 to 9712, bac96f4a and a5c530c2 in turn. The latter has other fixes too. No message failed and no promise broke. `everyday` ran for 200 s, and `storm` for 240, so without its second loss.

| | p99 before, ms: median (worst) | after | packets a second for each router: before, after |
| --- | --- | --- | --- |
| `everyday` | 1,382 (1,543) | 1,396 (1,515) | 56.4, 57.0 |
| `storm` | 1,460 (1,620) | 1,477 (1,590) | 68.2, 69.2 |
| `outage` | 1,960 (3,423) | 1,923 (3,271) | 161.8, 162.2 |

Among slow neighbours, a dead one keeps its links for up to 15 s, or 25 s if it had dialled.

## What lost

All are alternatives to the last row, on the same ten seeds.

| | failed, mean | slowest restart, s | why not |
| --- | --- | --- | --- |
| two slow subnets count as widespread congestion | 102 | 33 | Anyone can be a relay's neighbour. Two addresses could switch its destinations' hedging off and on, which their peers see |
| so they do if most of the router's builds and requests are late too ("Hold back when most tunnels are late, though most neighbours are not") | 235 | 39 | `NeighboursTest` failed, rightly: one destination's lookups changed what another did |
| the same, for each destination ("Let each destination judge by itself whether its tunnels are late") | 309 | 46 | A destination gets a sample every 8 s, which is too slow |

## A mistake on the way

A stall of the router's own line made all neighbours seem slow. Links then failed only after the line was back, the outage was not recognised, and a hidden server drew a new guard (`HiddenServerTest`). That cause is from reading.
Such answers no longer count, and `OutageCheck` looks back, and holds, for as long as a link now takes to fail. That second part has no test of its own.

## Not done

- **One budget for all repair and retry.** Each layer still has its own. They now share one measure of delay.
- **Dropping stale work unread.** A starved router still answers dials and builds that were given up long ago. The main socket has no arrival times.
- **Two strikes for a floodfill.** One failed ping still removes it. False deaths end with the overload now, but there were still 160 in and just after two minutes with a third of the CPU.
- A router without the time pings 14 peers every 0.7 s, and discards answers that take over 3 s. That is most of the pings in a recovery.
- [Fewer lists in an outage](lists-in-an-outage.md) was not taken. With 2,400 floodfills a hurried round still fetches lists, which 60 routers cannot show.
- Nothing was run with two hostile subnets that keep the worst delay at 4 s. [The threat model](../../docs/threats/relays.md#late-neighbours) has what they should gain.

## Patience only after most were late

This was tried for [deaths among slow relays](../bugs/deaths-among-slow-relays-fail-messages.md), and is not merged. In a `VirtualNetwork(5, 11)`, three relays had an uplink delay of 2 s, and seven others died 20 s later.
A hidden router sent 200 messages on new streams, 112 of them after the deaths. The seeds were 1 to 48, and single seeds differ widely.

| | undelivered, of 9,600 | seeds with any |
| --- | --- | --- |
| bac96f4a | 531 | 14 |
| with the cure above | 913 | 29 |
| links and dials take other neighbours' delay only for a minute after most were late | 630 | 18 |
| and `CircuitManager.patienceMillis` is 0 while `Links.latenessMillis` is | 430 | 15 |

With the last row, `busy-cores` broke no promise on seeds 1 to 12. A mean of 273 messages failed, and the slowest restart took 39.2 s. It was not run on real processes, nor on `everyday`, `storm` or `outage`.
Its price is that a dial no longer outlasts a long queue where only two neighbours are behind.
