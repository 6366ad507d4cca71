# Loosened tests, and other seeds

2027-01-05

Everything here is simulated or in virtual time.

## Tests that had been loosened when they failed

| test | it had asked | it was changed to | now |
| --- | --- | --- | --- |
| `LivenessTest`, an idle link's death | 4.8 s at the dialler, 25 s more at the responder | 5.9 s, and 30 s more | 4.8 s and 25 s, both from the death, at five phases |
| `LivenessTest`, stalls | three, ending at 2.7 s | two | three, ending at 2.7 s |
| `CongestionStateTest`, false reports | two tunnels cannot throttle a destination | one | two |
| `StuckTunnelTest`, inbound | replaced in 5 s, whoever sends | only a sender that is not stuck itself | both |
| `PacingTest`, relayed frames | 50 of 100 | 48 | 50 |
| `PacingTest`, a signal's wait | 5 ms | 25 ms | not restored: see below |
| `DeliveryTest`, a gap's repair | 155 ms | 175 ms | 155 ms |
| `RestartTest`, one live bootstrap peer | ready after 7 s | ready at any moment | ready after 7 s, with three floodfills up |
| `SimulationTest`, a slow processor | a speed of 0.002 | 0.006 | 0.002, which passes again with no change made for it |

**The stall of 2.7 s** seemed to contradict a test that wants a restarted neighbour's link to fail within 2.5 s, since both neighbours are silent. But only the first link is held. Its failure ends tunnels,
and suspicion has moved their traffic elsewhere after four round trips, so it now gets 3 s. The other carries single frames, and should be dialled again soon. The price is that a held link to a dead
neighbour fails 0.6 s later, unless a missed keepalive found it. A stateless reset, as in QUIC, was not built: a router would have to answer packets that it cannot verify.

**Stuck tunnels.** If the sender's tunnels are stuck too, the receiver's get no load until those have been replaced, so two delays add up. Each was mostly the 2.5 s for which a hop waited for credit before it
said so. That wait understates the queue: the next hop holds at least three cells, and none has left. So it is now reported after 1.25 s, and doubled. On 25 seeds the slowest replacement fell from 5.6 s to 3.8 s,
and the median from 3.2 s to 1.8 s.

**Two tunnels that report a queue.** Simply asking for three reports was tried first, with our own uplink's backlog as a possible third. It reacts too late to real overload.
Instead, two reports count only if an acknowledgement was late in the same 8 s. Relays that only claim a queue are avoided, so nothing is late; relays that really delay could slow the destination anyway.
`sim scenarios/overload.json --routers 120 --duration 420 --seed 1 --crypto stand-in`, one run each:

| | confirmed | median wait, s | tunnels lost with no hop killed |
| --- | --- | --- | --- |
| before | 125,343 | 6.4 | 28 |
| the earlier report, the 3 s and five turns in nine | 124,968 | 6.3 | 51 |
| and three reports (not kept) | 124,303 | 9.1 | 279 |
| `60323357`, which has smaller receipts as well | 130,080 | 5.2 | 115 |
| and two reports with a late acknowledgement (kept) | 131,278 | 4.8 | 82 |

So the earlier report probably costs some tunnels in an overload, of about 4,000 built.

**Relayed frames.** The old test was right. A relay may reserve half of its line, but reserved cells had half of the *paced* rate, which is 47.5%. They now get five turns in nine.

**A signal's 5 ms** was wrong. One packet holds that test's line for 10 ms and cannot be interrupted, and the wait is 0 to 17 ms, by phase. The successor tries 60 phases, and asks that the router add nothing
and the line at most two packets.

**A dead link.** Keepalives every 2 s, as at first, cost half as many again, and [had missed](../decisions/link-acks-and-liveness.md) the target for an idle router. Keeping 3 s and giving up sooner would have failed
a link whose stall of 1.8 s came just before a keepalive. So they go every 2.5 s, and the time by which one is overdue counts as silence. The responder probes after one missed keepalive, not two.

**A gap.** The receiver delayed every ack, and the sender allowed for that. Acknowledging every packet out of order at once, as QUIC does, would cost an ack for most packets of a burst on a jittery path.
So both ends do it only until the path has reordered a packet, much as RACK starts with no reordering window.

Both changes are `ef3b340`. With 300 routers and `--set warmup_s=60`, its parent and then it:

| scenario | p99, ms | packets a second | bytes a second |
| --- | --- | --- | --- |
| `storm`, 100 s, a tenth killed at 40 s, seeds 71, 72, 73 | 2,573, 2,031, 2,522; then 1,830, 2,449, 2,070 | 67.4, 68.2 | 25,640, 25,620 |
| `real-lines`, 120 s, seed 71 | 1,867, 1,808 | 48.7, 49.4 | 18,990, 18,990 |
| `idle`, 300 s, mean of seeds 71 to 74 | too few messages | 9.1, 9.7 | 1,888, 1,932 |

An idle router pays 7% more packets. The storms may be better, but three seeds do not show it. The median of `idle` was higher in all four seeds, which looked like a cost; with 500 messages a run it was not.

## Other seeds

Tests take their seeds from `Seeds.of`, which `-Dhollowmere.seed=N` moves, and `scripts/seeds FIRST LAST` lists what fails. A scenario's seed moves too, so a regression scenario then has other victims as well as other timing.

The script runs only the classes that reach `Seeds`, in one JVM for each module. Three quarters of the time of `core`'s networks went on checking the same keys and signatures again, which a fixture now
remembers. On a busy machine a seed still costs 4 to 12 core-minutes in `core`, and about 28 in `lab`, nearly all of it in `SimulationTest`, `PlantedFaultsTest` and `ExplorerTest`.

**It has not been shown that every seeded test passes on 20 other seeds.** The router changed between these runs.

| tests | seeds | failures |
| --- | --- | --- |
| `link`, but for `AttackTest`, at `b88443eb` | 101 to 120 | one, below |
| `stream`, `garlic`, the units, `StuckTunnelTest` and `JammedTunnelTest`, but for `LoadTest` and `GuardProbeTest`, at `b88443eb` | 101 to 120 | one, below |
| `lab`, but for its simulations, checkers, reports and newsroom stories | 1 to 20 | `ShaperTest`, since corrected |
| `PlantedFaultsTest`, the late outcome | 1 to 20 | none |
| all of `core`, or all but `netdb` and two costly classes | 10, over four commits | below, or since mended |
| all of `lab`, at `7d5b5f7f` | 1 | none |

| what failed | why | what was done |
| --- | --- | --- |
| `DeadHotKeyTest`, five lying replicas | a reader whose guard was a replica asked the next floodfill out, and counted its honest "not found" | it no longer counts |
| `RelaySampleTest`, a newcomer | holding 24 of 36 lists, its limit on unconfirmed relays fell to none, and its count swung from 69 to 48 to 80 | the limit was changed |
| `PeerBackupTest`, an unpublished destination | only a published one made a deposit at once, which also told the guard which it was | both do |
| `AttackTest`, a full table | the test was wrong: the table rightly evicted a newcomer that had not proven its address | newcomers prove theirs, and must all survive |
| `FailoverTest`, a stalled tunnel | the test was wrong: on some seeds nothing entered the dead tunnel | it sends a datagram |
| `link.CongestionTest`, heavy reordering | an overtaken ack is ignored, and the next did not cover the late packets that it had. 6.6% of frames were resent, at 1% loss | the bitmap reaches back twice as far as the path reorders: 2.0% |
| `CapacityEstimatorTest.norIsJitter` | a train's length lay within the range of the jitter, so one train could not tell them apart | a spread under twice the noise needs a second train. This replaces a fitted fraction |
| `CapacityEstimatorTest`, a short buffer | trains overflowed the modem and lost their second ping, and the gap then doubled as if there had been no queue | such a train is repeated after 0.7 s; 100 of 100 seeds pass |
| `PlantedFaultsTest`, a late outcome | the test was wrong, by reading: it needs an application that fails to acknowledge, and 24 destinations may draw none | all are drawn unruly for the faults that need one |
| `ShaperTest`, stalls | the test was wrong: 0.5 s after every 10 s is 4.76% of the time, not 5% | the same tolerance, about the right value |
| `link.CongestionTest`, a satellite, seed 115 | [the window grew for one round too many](../bugs/window-overshoots.md) | growth ends on the latest sample |
| `stream.CongestionTest`, jitter, 3 of 200 seeds | the test was wrong: its limit of 2% resent lay inside the usual spread | the same limit on the mean of eight transfers, and the same 6 s on each; seeds 0 to 200 pass |

These are open, or have not been run again. A seed shows a failure only on the commit where it was found.

| test | how often |
| --- | --- |
| `LoadTest`, two cases, before [the surge](../decisions/surge.md) was reworked | seed 6 at `60323357` |
| `DeadHotKeyTest`: a lookup ended with two replicas not asked. It now waits for all | seed 6 at `60323357` |
| `FloodfillPromotionTest`, `LyingFloodfillTest` and `InventedRelaysTest` | 2 or 3 of about 50 seeds each, before `b5796cc` or at it; not in the four seeds since |

## The review's list, again

At `ad0eb235`. Every change to the router draws the seeds again, so these are new draws of the seeds that the review named.

| test | seeds | result |
| --- | --- | --- |
| `StaleMappingTest`, with nine relays and no strangers again | 1 to 30 | passed |
| `InventedRelaysTest` | 1 to 30 | passed |
| `FailoverTest`, with all three hops again | 1 to 30 | Another of its cases failed on seed 9. [It is mended](../bugs/line-returns-tunnels-replaced.md) |
| `DeadHotKeyTest.newReaders…` | 203 to 212 | passed |
| `FloodfillPromotionTest` | 201 to 214 | On seed 212, 24 of 60 routers were floodfills after 30 s, where 23 are allowed. [It is mended](../bugs/promotion-draws-twice.md) |
