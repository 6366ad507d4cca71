# Scale

*Begun on 2027-01-04, at `5cd4a0c`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Simulated with the stand-in cryptography, one seed each, unless it says real. The floor's p50 is 836 ms and its p99 1,555; its first contacts' p99 is 1,788.
The floor is for one random path, so the better of two can be under it.

## The full size

`./hollowmere sim scenarios/everyday.json` at `d5f9176`: 40,000 routers, 41.1 million messages and 5.03 billion packets, in 39 minutes and 66 GB,
on 32 cores that were doing other work too.

| | target | measured |
| --- | --- | --- |
| p50, ms | 836 | 672 |
| p99, ms | 1,716 | **1,393** |
| first contacts' p99, ms | 2,235 | 1,629 |
| the worst minute's p99, ms | 1,944 | 1,454 |
| failed, of 40,676,398 not excused | 1 in 100,000 | 0 |
| violations | 0 | 0 |
| packets a second; wire bytes per byte | 100; 50 | 90.7; 44.2 |
| `delay_over_random` | at least 0.95 | 0.995 |
| dead lease p99, s | 12 | 8.7 |
| lookups with every gateway dead | 1 in 10,000 | 14 in 4.2 million |
| busiest floodfill over the mean | 4 | 3.97 |

Of the slowest 1% of waits, 87% are first contacts, which pay for a lookup's round trip. About one in nine met a dead hop. So what is left is distance.

**The busiest floodfill passed by luck.** It is about 2 in most minutes, but the same scenario at 16,000 routers had one minute at **11.2**. The cause was
[a popular destination dying](../decisions/vanished-destinations.md), and with the cure that run's worst minute is 2.05. At `0f44f6a`, the first 300 s at the full size gave a p50 of 680 ms, a p99 of **1,375**,
a busiest floodfill of 1.83, 89.2 packets a second, and no failure in 9.0 million or violation. That is too short for a tunnel to expire.

## The hard cases

| scenario | routers | p99, ms | worst minute | failed | and |
| --- | --- | --- | --- | --- | --- |
| `storm`, `1781f47` | **40,000** | 1,569 | 3,426 | 0 | repair p99 8.9 s, builds 1.41 times the need, dead lease p99 8.9 s, every gateway dead in 1 lookup of 1,170 |
| `storm` | 16,000 | 1,561 | 3,368 | 0 | repair p99 8.9 s, builds 1.41 times the need, dead lease p99 8.9 s, every gateway dead in 1 lookup of 1,040 |
| `hotspot`, `16d7579` | **40,000** | 1,539 | 2,296 | 0 | busiest floodfill 1.7; first contacts' p99 1,559 to the hot, 1,615 to others; no packet met a full uplink |
| `peak`, `7554850` | **40,000** | 1,427 | 2,072 | 0 | 84 million messages; busiest floodfill 1.77, repair p99 8.0 s, 252 packets a second |
| `everyday` at 2% loss, 400 s, `1781f47` | 8,000 | 1,487 | 1,539 | 0 | |

`storm` meets all its own targets at the full size. But its busiest floodfill had 20.2 times the mean, and 6.2 at 16,000, since a storm kills more popular destinations. Those runs were before the cure.

These are at `d5f9176` unless marked, and none broke a promise. `hotspot` took 28 minutes on 26 threads, and `peak` 53. A first `peak` filled the launcher's 62 GB of heap during
the storm, and was given up; it needs `HOLLOWMERE_JAVA_OPTS="-XX:ObjectAlignmentInBytes=32 -Xmx90g -Xmn18g"`.

## Growth

| routers | p99, ms | a router: packets, kB a second | a floodfill: packets, kB a second | heap, kB: an ordinary router, the largest | a floodfill, the largest |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 1,368 | 86.7, 42.0 | 259, 93 | 460, 942 | 1,982, 2,629 |
| 4,000 | 1,367 | 88.6, 42.2 | 270, 93 | 584, 1,184 | 2,743, 3,942 |
| 16,000 | 1,371 | 90.5, 43.0 | 307, 109 | 856, 1,546 | 3,475, 4,954 |
| 40,000: 300 s, at `0f44f6a` | 1,375 | 89.2, 42.5 | 366, 141 | 1,355, 2,815 | 4,334, 7,141 |

![packets](../plots/growth-packets.svg) ![bytes](../plots/growth-bytes.svg) ![memory](../plots/growth-memory.svg)

The three smaller runs are of 660 s, with the lookups of `7554850` but without the changes to relays and overload made just before it. The heap is all that each of up to 200
routers of a kind could reach as the traffic ended, with [shared cards counted in full](../../docs/lab.md#the-figures). It leaves out the JVM, which is most of a real process's 40 MB.
From 4,000 to 16,000 an ordinary router grows by about 380 bytes for each floodfill in the network. That agrees with a real router's
tables in [a busy machine](busy-machine.md#memory), 1 MB more with 2,400 floodfills than with 100, and would be 9 MB at 400,000: memory is not what breaks.

**What would break first at 400,000** is the table of floodfills, since it is the one thing that grows with the network. Every router holds all of it, and every
change reaches everyone. A floodfill's traffic already rises by about 1.2 kB a second for each thousand routers. At 400,000 there would be 24,000 floodfills, one of which
comes or goes each half second, in 256 buckets of 94 cards that are sent whole. Extending the line gives each floodfill over 4 Mbit/s, which is a home line's all; and the curve
may well be steeper, since both the buckets' size and the number that differ grow. A new router would fetch ten times as much before its first tunnel.

Two steps would replace it. First, send a bucket's changes, not the bucket. Then let ordinary routers keep only a random sample of each quarter of the table:
lookups already go through a front, which can know the way, and publications could too. That costs some protection against a floodfill that shows one router a table of its
own, which [agreement among three](../decisions/marking-by-floodfills.md) now gives, and would need the same care again.

## Every scenario

Each at its full length, with its own seed, at `736637c`. None of these sixteen runs broke a promise. The real ones each had 8 cores, which `peak`, `chaos` and `overload` filled at times.
In brackets is the p99 of an earlier router: `48a370b` or `1781f47` simulated, and `1a0b2d0` real.

| scenario | 4,000 simulated: p99, ms | failed | slowest restart, s | 200 real: p99, ms | failed | slowest restart, s |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 1,353 (1,387) | 0 | | 1,448 (1,434) | 0 | |
| `storm` | 1,473 (1,557) | 0 | | 1,421 (1,446) | 0 | |
| `hotspot` | 1,543 (1,590) | 0 | | **1,947** (1,677) | 0 | |
| `peak` | 1,449 (1,480) | 0 | | 1,567 (1,469) | 0 | |
| `restart` | 3,462 (3,466) | 0 | 16.9 | **5,907** (4,095) | 0 | 14.6 |
| `hostile` | 1,466 (1,534) | 0 | 8.9 | 1,676 (1,666) | 0 | 10.8 |
| `chaos` | 4,911 (4,538) | 0 | 7.0 | **9,170** (4,451) | 0 | 10.8 |
| `overload` | for ever | 64% | | for ever | 65% | |

**The three in bold are much worse than before.** For two of them it seems to be the machines: on the same ones, `1597acf` had 6,901 ms and 53 failures in `restart` (`8be0f1e`: 6,372 and none),
and 15,949 and 144 in `chaos`. Each is one run, and `hotspot` was not compared. Simulated at 1,000 routers, `chaos` and `restart` did get slower, by 27% and 18%, and why is not known.
[Relays that step aside](../decisions/narrow-lines.md) are the first thing to rule out.

`overload` offers several times what its lines can carry, and over nine in ten of its failures are refusals at once. On the 200 real routers, with their 8 cores full, **the confirmed rate fell
to 122 a second in the surge, from 155 before it**, which it should never do. On 32 cores, and simulated, it holds: see [overload](../decisions/overload.md).

These networks of 200 have too few floodfills for [rings](../decisions/tunnel-rings.md). With 60, `chaos` on real routers (`b932750`, 360 s) had no failure and no violation.

## Real against simulated, on `everyday`

| routers | run | p50, ms | p99, ms | first contacts' p99 | packets a second | CPU, ms a second | PSS, MB: median, largest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | simulated | 730 | 1,414 | 1,652 | 81 | | |
| 200 | real, `1a0b2d0` | 748 | 1,434 | 1,659 | 80 | 18.6 | 40, 64 |
| 200 | real, `1781f47`, 660 s | 782 | 1,503 | 1,726 | 79 | 17.7 | 39, 51 |
| 200 | the same, 480 s, seeds 71 and 72 | 731, 749 | 1,409, 1,442 | 1,636, 1,662 | 78, 79 | 19.8, **24.4** | 38, 50 |
| 200 | the same, 400 s, 2% loss | 803 | 1,549 | 1,774 | 81 | 18.9 | 39, 50 |
| 500 | simulated, 660 s | 697 | 1,387 | 1,609 | 83 | | |
| 500 | real, four machines, `1a0b2d0` | 732 | 1,428 | 1,664 | 83 | 16.8 | 40, 73 |
| 500 | the same at `1781f47`, 660 s, [with bad clocks](real-machines.md#clocks-that-disagreed) | 704 | 1,400 | 1,633 | 82 | 17.0 | 39, 57 |

No message failed. With the same seed, the two modes agree within 8%. CPU includes the harness, and follows the machine's speed: one run was over the budget of 20.
