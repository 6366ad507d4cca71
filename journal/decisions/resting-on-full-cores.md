# Resting on full cores

2027-01-10. It continues [doing less as soon as the cores are full](doing-less-on-full-cores.md). Figures are simulated with stand-in cryptography, one run each, unless marked real.

## The problem

When a tenth of the routers die on cores that are 70% busy, the rest need more than there is. Each process then gets an equal share. That is plenty for most routers, which go on waking for every packet, and too little for the busiest relays, which most tunnels pass.

**Where the time goes** (real, 1,000 routers on 32 cores, from each thread's `schedstat`; the sampler is in `390463b3`):

| cores | calm | the deaths | the returns |
| --- | --- | --- | --- |
| survivors' router threads | 19 | 22 to 27 | what is left: 13 to 21 |
| survivors' compilers, at an age of two to four minutes | 2.8 | 3.2 to 3.9 | 2.3 |
| new processes: router thread, compiler, the rest | | | 4.6, 3.0, 2.4 |

So a start costs 3 s of CPU, and the returns take a third of the machine. Over half of that is the JVM's own threads. The joins' packets are little: fewer packets are sent then than during the deaths.

## The design

Half of a router's work is waking up. So on full cores it *rests* between turns, as a network card moderates its interrupts: see [links](../../docs/protocol/links.md#liveness). Its timeouts allow for the rest.
It gives up hedging and quick keepalives only when a rest of 60 ms is not enough, since those cuts lengthen repairs.

"M" is `starved/one-machine` with 500 routers and the deaths at 40 s. The switches are in `21070b51`.

| M | seed | worst 10 s, p99 | slowest restart |
| --- | --- | --- | --- |
| no rest | 1 | 6.2 s | 18.0 s |
| a rest of up to about 30 ms | 1 | 2.4 s | 10.7 s |
| cores to spare | 1, 2 | 2.2 s | 7.1, 6.1 s |
| a rest that timeouts ignore | 2 | 8.8 s | 18.2 s |
| three rests before each probe | 2 | 3.5, 3.7 s | 8.8, 9.8 s |
| and in tunnels' round trips and stalls, with less gossip | 2 | 3.3 s | 10.4 s |
| that, with no sweeps of links or of outbound tunnels (not taken) | 2 | 3.1 s | 9.6 s |
| that third change, but a longer rest, and cuts from 40 ms | 2 | 5.9 s | 11.4 s |
| nearly as it landed | 11, 12 | 5.4, 5.4 s | 11.2, 13.8 s |

**Two wrong signals.** Late timers cannot be told from coarse ones, or from a pause of the machine. The kernel's wait *for each run* feeds back, since a rest lengthens everybody's turns: routers rested on cores that were 79% busy.
The wait *over the time run* does neither. It is about 1 at 72% busy, 3 at 90% and 7 at 97% (real). Only Linux gives it, so other systems no longer notice full cores.

A first version of that, which counted the wait only up to 8 and let the rest fall faster, failed 4 messages on one of three seeds of `large-run`. The cure was tried together with fewer rounds of gossip in a large table, so neither is measured alone.

## Real storms

1,000 routers on 32 cores. A tenth die within 30 s, and return 30 s later. The aim is no failure, a worst p99 of 3 s, and restarts within 20 s. **One of three new seeds met it.** The old code was not run again.

| seed | code | failed | worst 10 s, p99 | slowest restart | CPU that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 9901 | late timers: four storms in one run, with gains of 20, 0, 40 and 10 | 0 | 8.6, 3.9, 3.1, 2.3 s | 31.6 s | 298 s |
| 9902 | the wait for each run | 0 | 8.0 s | 14.7 s | 384 s |
| 9902 | that, and the cache below | 0 | 3.6 s | 11.9 s | 41 s |
| 9902 | the wait over the time run, and the cache | 0 | 3.4 s | 9.4 s | 120 s |
| 9902 | that, resting only from 4 | **all**: no router stayed up | | | 1 s |
| 9911 | **as it landed**, `27d5c07b` | 0 | 4.0 s | 10.4 s | 75 s |
| 9912 | the same | 0 | 2.6 s | 7.6 s | 11 s |
| 9913 | the same | 0 | 3.4 s | 12.8 s | 147 s |
| 9911 | the same, and the cache | 0 | 3.5 s | 11.6 s | 26 s |

The worst waits now come mostly with the deaths, and no longer with the returns. The worst seeds are those with 650 builds a second, not 400, probably because busier relays died.

**The benchmark's start-up cache is worse than the shipped one.** Its training router has no peers, so each start makes about 700 classes for lambdas. `a31564be` trains it on the shipped run.
It is not in the tree. It makes a fault test easier, and in one of its four runs every router ended within its first seconds, for a reason that was not found. If the cache was bad, the shipped one may sometimes be too.

## Simulated, as it landed

`starved/large-run` failed no message between live ends and broke no promise on seeds 11, 12 and 14, and on the new seeds 21 to 23. Its worst ten seconds had a p99 of 4.3 to 12.5 s, and restarts took up to 18.2 s.
With 500 routers and 38% floodfills, every earlier version still failed messages on seed 2. With cores to spare, the worst 30 s of seed 21 had 112 packets for each router and second, against 70 before the deaths: **1.60 times**, where the aim is 1.4.

| p99, ms: 150 routers, 200 s, seeds 31 to 33 | `4498513b` | `27d5c07b` |
| --- | --- | --- |
| `everyday` | 1,439; 1,300; 1,337 | 1,426; 1,322; 1,349 |
| `storm` | 1,596; 1,354; 1,344 | 1,616; 1,383; 1,370 |
| `outage` | 2,418; 4,096; 1,970 | 2,458; 4,232; 2,163 |
| `real-lines` | 1,985; 1,773; 1,998 | 1,892; 1,775; 1,900 |

300 seeds of the search, from 7310000, broke no promise.

## What was deleted, and what was not

- `Delays` replaces `Lateness` and `SlowNeighbours`, with the same rules. With one rule for which answers count, a case of `HiddenServerTest` failed, perhaps by chance, so there are still two.
- `BuildBudget` has one window for each kind of need, in place of its modes.
- `echoBackoff` stays. Without it `LateAnswersTest` fails: tunnels can be silent while no link of their owner is late.
- `LineDelay` stays. It works with one neighbour and sends no more initiations, and `Delays` does neither.
- **One queue by class was not built**, so `DialLimiter` stays. In M's storm, key agreements, router infos and merges are 6% of the CPU, and wake-ups and packets 83%. So it could do little here, though it may for a starved relay.

## Next

1. Shorten the repair itself. Of M's slow messages, two thirds lost a message or a receipt in a dead tunnel and waited for a timeout. Trace it with `lab why --over 2200`.
2. Find why the routers of that one run ended. Then have a second reader judge the cache.
3. A start: of 1.9 s in its first 8 s (real, another machine), the router's thread takes 0.8, the compiler 0.65 and the main thread 0.3.
4. The benchmark delays each packet with a timer of its sender's loop. That adds a wake-up, and a second rest to each hop.
5. On a machine that other programs fill, a busy relay rests although that frees nothing. It costs up to 100 ms a hop, and has not been measured.
6. A network that never has enough CPU was not run again.
