# Quiet links, quick acks and a smaller heap

*2027-01-05.*

**The problem.** A router sent 63 packets a second on `everyday` (target 55) and 2,323 bytes a second on `idle` (target 2,000). Its CPU was 0.6 to 0.7 times
`cc99feb`'s (target 0.45), and its PSS 42 MB (target 40).

**The result.** All four fell, but **packets, idle bytes and CPU still miss their targets, and memory still rises slowly.** [The figures](#the-figures) are at the end.

## Where the packets and wake-ups go

Of 55 packets a second in a short run, 28 carry frames, 20 acknowledge those, and 7 are keepalives. A message and its receipt cross 14 links, and the frames are near the least
that this allows. Counters in a working copy gave these causes of 47 wake-ups a second (simulated, 100 routers):

| packets with frames | the timer for delayed acks | acks that are not [deferrable](deferrable-packets.md) | keepalive timers | the rest |
| --- | --- | --- | --- | --- |
| up to 28 | 6 | 2 | 2 | 9 |

The rest are the application's calls, and probe timers that fire while the ack that would cancel them waits unread.

## Keepalives

A tunnel's two links between relays each cost a keepalive every 2.5 s, in both kinds of tunnel. But only an inbound tunnel needs them: an outbound one shows a dead hop at its next cell, and
carries a renewal every 16 s. So a link that has only outbound tunnels is now *quiet*, with keepalives every 17 s, which renewals make unnecessary. The dialler's interval went from 14 to 17 s for the same reason.
A relay that sees a neighbour fail probes its quiet links at once, and treats them as ordinary for 30 s.

Simulated, `sim scenarios/everyday.json --routers 800 --duration 240 --set warmup_s=80 --seed 1402`, with switches that were not kept:

| | packets a second | of them keepalives | wake-ups a second | p99, ms |
| --- | --- | --- | --- | --- |
| before | 55.0 | 7.4 | 44 | 1,439 |
| quiet links | 51.8 | 4.6 | 44 | 1,427 |
| **and quick acks** | 52.7 | 4.6 | 39 | 1,443 |

**What it costs.** An idle outbound tunnel whose second or third hop dies alone is now noticed within 22 s, and not 4.7 s. A message that comes first waits about half a second longer.
In `storm --routers 400 --duration 180 --set warmup_s=70 --set events.0.at_s=0 --set events.1.at_s=130`, on seeds 1411 to 1413, no message failed either way:

| | p99, ms | worst minute's p99 | p99.9 |
| --- | --- | --- | --- |
| before | 1,618, 1,579, 1,735 | 2,095, 1,927, 2,356 | 3,565, 3,699, 4,268 |
| quiet links and quick acks | 1,700, 1,589, 1,743 | 2,184, 1,877, **2,712** | 3,966, 3,619, 4,169 |

The means are 2% and 6% worse, which three seeds cannot tell from chance.

A prekey is now replaced in the same publication as a lease. By arithmetic that saves one new version in three, or 0.9 packets a second; it was not measured alone.

**Not built**, with the saving in packets a second on paper:

| option | saves | why not |
| --- | --- | --- |
| Second hops pinned for each destination | under 1 | Its four tunnels share no relay, so it keeps as many links. |
| Second hops pinned for the router | about 1, after quiet links | A far end could then tell that two addresses share a router. |
| Quiet links for inbound tunnels too | 3.5 | A dead lease would stay published for 20 s longer. |
| No link ack for a renewal's last hop | 1.5 | A dead replica would cause no NACK. |
| A floodfill's reply in every second round | 0.9 | A lost round would go unseen. |
| No link ack where a receipt follows | up to 5 | A relay cannot match the two, and 3.5% of messages would wait for an end-to-end timeout. |
| One renewal that the endpoint copies to four replicas | 190 idle bytes, since it fits a smaller cell | The endpoint would send 2.6 times what it receives. |

## Wake-ups

A short packet on an idle link is now acknowledged in the turn that reads it. That saves the receiver's timer, and the sender more often reads the ack before its probe timer fires.
Simulated, the same command with 100 routers and no churn:

| acknowledged at once | packets a second | wake-ups a second |
| --- | --- | --- |
| none | 51.3 | 46 |
| under 400 bytes | 51.3 | 41 |
| **under 900 bytes** | 51.8 | 39 |
| the same, and link timers may fire 30 ms late (`09a04a74`) | 52.4 | 36 |

The last row removes only the cheapest wake-ups, and delays repairs, which decide the p99. It was not kept.

## The cost of a wake-up

`perf` on six real routers found no hot spot: 26% is the kernel, 9% libsodium, 9% the link layer, 7% the compiler, and 5% each the JDK's selector and the interpreter. Methods of
three instructions take 0.5%, so the time goes to cache and TLB misses after each sleep. Variants ran side by side in one network of `verify/audit/cost --routers 40`, ten routers each,
on a machine that was overloaded. Each figure is the mean and the median of the router thread's µs for a wake-up, and differences under a tenth are noise.

| first network | µs | PSS, MB | | second network, with quick acks | µs |
| --- | --- | --- | --- | --- | --- |
| as it was | 203, 204 | 41.6 | | as it ships | 320, 356 |
| **a young generation of 2 MB**, one compiler thread | 204, 201 | 37.9 | | `epoll_wait` called directly (`09a04a74`) | 291, 282 |
| the same, with transparent huge pages | 183, 191 | 40.3 | | compiling at a fifth of the calls | 284, 291 |
| the same, with more inlining | 212, 217 | 42.0 | | the direct call, late timers and huge pages | 277, 279 |

Huge pages cost 2 to 7 MB, which would miss the target for memory. The direct call depends on the selector's private descriptor, and on noticing every change to a key. Neither was kept.
All three together took 12.4 ms a second against 14.8, which is not enough for the target either.

## Memory

- An earlier trial of a small young generation saved nothing, because each full collection resets it to half of the old generation. `NewRatio=4` keeps it small.
- The heap now shrinks after a burst, and is collected every four minutes.
- The AOT cache held no lambdas, since it does so only if it loads every class at the start. Each router generated 860 classes, and compiled the code that generates them. A classic CDS archive
  holds them: 36.0 MB of private memory against 37.2, with eight routers of each in one network.

## The figures

Simulated, one run each, with the switches set as they now ship:

| | before | now | target |
| --- | --- | --- | --- |
| `everyday --routers 400 --duration 800 --set warmup_s=80 --seed 1403`, without the change to prekeys: packets | | **57.7** | 55 |
| the same: wire bytes per confirmed byte | | 22.7 | 24 |
| the same: p99 over the floor's | | 0.91 | 0.95 |
| `idle --routers 1000 --duration 400 --seed 1401`: bytes a second | 2,160 | **2,002** | 2,000 |
| `idle --seed 1404`, 4,000 routers, at `637224a6`: bytes a second | 2,323, on seed 811 | **2,042** | 2,000 |
| `everyday --routers 1000 --duration 240 --set traffic.messages_per_router_minute=800 --seed 1405`, at `637224a6`: p99 over the floor's | | 0.88, and none failed | 1.25 |

Larger networks cost more: `everyday` had 63.4 packets at 4,000 routers, so I expect about 59 there. That run was not repeated.

Real, `cc99feb` and `861e1a59` alternately on a quiet machine of 32 cores: `verify/audit/cost --routers 100 --minutes 1 --hollowmere LAUNCHER`, with its two waits of 60 s cut to 45. No message failed.

| | `cc99feb` | now | target |
| --- | --- | --- | --- |
| CPU, ms a second | 18.5, 18.0, 22.9 | 11.8, 11.9, 14.1: **0.64 times** | 0.45 times |
| median PSS, MB | 50.5, 50.3, 50.6 | 37.2, 37.2, 37.6 | 40 |

Both versions are still compiling in so short a run. Earlier runs of this tool gave ratios of 0.71 and 0.72 over six and eight minutes, so the gain in CPU is small. A relay's rate was to be measured
in the same runs, but its time limit was too short, so [the earlier figures](../measurements/busy-machine.md#later-segmentation-offload) stand.

**Over time.** `verify/audit/cost --routers 24`, whose PSS is about 0.7 MB above that of 100 routers. The first run was spoiled in minute 27, when the machine starved its line emulator: most messages were
refused, and the PSS rose to 50 MB. The second has the new heap, but not yet the CDS archive. **Two hours are not shown.**

| median PSS in minute | 1 | 10 | 20 | 25 | 30 | 40 | 48 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `7d5b5f7f` | 40.9 | 42.1 | 43.1 | 43.3 |  |  |  |
| with the heap of `a0e23126` | 38.9 | 40.0 | 39.9 | 40.0 | 40.2 | 40.5 | 40.8 |

## What I would try next

- **CPU:** a router compiled ahead of time with profiles, so that a wake-up touches fewer pages. Wake-ups are now within a third of the packets that carry frames, so little is left there.
- **Idle bytes:** a short renewal that names state which the replica already holds. Four would fit a cell of 667 bytes, which saves about 220 bytes a second and amplifies nothing.
- **Packets:** replies from only half of the replicas to a new version (0.6), and then a decision on whether inbound links may be quiet while no neighbour has failed (3.5).
- **A relay's rate:** OpenSSL's ChaCha20-Poly1305 for full cells.

## Memory after 114 minutes

The run of 24 routers was stopped six minutes short of two hours. Median PSS went from 38.9 MB in the first minute to 41.9 MB, and was still rising by about 1 MB an hour. **It is neither flat nor under 40 MB.**
