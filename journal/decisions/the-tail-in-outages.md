# The tail in outages

**The faults below are mended. The first version of the options is not in the tree, apart from the cap on shedding. Most of [the second](#a-second-version) was [applied later](leaving-bad-relays-sooner.md).** Their first code is `e7c05366^..8f61c1f4`, and "kept" in the tables means kept there.
It was not applied. A hostile hop that stalled a tunnel would have drawn two to five new middle hops, and a third published tunnel [can date an address's traffic](../bugs/leases-date-a-transfer.md).

2027-01-08. Simulated with stand-in cryptography.

## The problem

At `179b17f6`, `outage` had a p99 of 3.6 times the floor among 2,000 routers, and 1,266 messages failed. Among 150 it was 1.6 to 1.8, and none did.

`sim --trace` and [`lab why`](../../docs/lab.md#why-messages-were-slow) were built to find out why. Among 1,000 routers, 11,353 waits of over 1.5 times the floor and all 195 failures began after the lines had narrowed.

## Faults

| fault | cure |
| --- | --- |
| A lease that was replaced while it was failing, and so never counted as lost, stayed published until the next renewal, up to 8 s later | It is withdrawn as a lost one is |
| A relay needs two reflectors to time its line, and had four. With three dead or narrowed it went on sending 10 Mbit/s into 512 kbit/s | A relay has eight |
| A floodfill looked at its load only when it forwarded a cell. Once its tunnels had left, its own destinations lost their larger share of a line that lookups kept full | It looks at every frame |
| A router's acks and builds for its own guards waited for a round of all its links | They have every second turn |
| A gateway with a queue behind a dead hop said "busy", so senders rested as if from a crowd | It says "stalled" |

Among 300 routers, the first of these, with shared lookups and two attempts at the links that were later replaced, took the slow messages of a kill from 801 to 361, and of a narrowing from 1,617 to 1,239 (one seed each). They were not measured apart.

## Where the time goes

A *slow* message took over 2,330 ms, which is 1.5 times the floor. The target allows 1% of `outage`'s messages to be slow: about two seconds of its traffic, for both events together.

Either event spoils 49% of tunnels, and both of a pair with probability 24%. A message needs four pairs. After a narrowing among 850 routers, with some of the options below:

| step | done at, s (median) |
| --- | --- |
| the relay has measured its line | 1.0 |
| the owner is told | 1.4 |
| a new tunnel serves | 2.8; a build takes 0.8, and one through a narrowed relay is refused only after 1.9 |
| it is published, looked up and used | about 4.5 |

Meanwhile the network sends three times the fragments, four times the ACKs and eight times the lookups. That filled healthy lines of 8 Mbit/s, which then shed their tunnels too.
So more copies help after a kill, and do harm after a narrowing.

## The options

`a3571635` has each behind a switch. The driver was not kept.
The runs are `outage` cut down to one event, among 600 routers with less skew: 22 s of warm-up, the event after 22 or 24 s of traffic, and 12 or 14 s more. The driver excused nothing for youth, and closed retired tunnels after 20 s.
Figures are slow messages, on seeds 3 and 4, and then packets a router a second on seed 4. Differences under a tenth are noise.

| a kill | slow | packets | bytes a byte | kept |
| --- | --- | --- | --- | --- |
| the faults mended | 2,154; 1,642 | 290 | 57.0 | |
| quicker lookups: shorter pauses, a new round when a tunnel fails or a floodfill is busy | 2,080; 1,466 | 289 | 57.2 | yes |
| and replacing stalled tunnels sooner, away from stalled guards (the base for the rows below) | 1,829; 1,248 | 289 | 57.0 | in part |
| + two builds at once, and more hedges | 1,162; 894 | 298 | 57.4 | yes |
| + use before the echo | 1,569; 1,172 | 288 | 56.8 | yes |
| + a third tunnel from 6 cells a second | 1,469; 1,072 | 290 | 56.9 | yes |
| + a second's rest for a stalled lease | 1,709; 1,397 | 289 | 56.7 | yes |
| + those four | **991; 796** | 297 | 57.3 | |
| + every retry on two routes | 1,495; 1,095 | 305 | 60.1 | no |
| + probing all links every 1.2 s, not 5 | 1,549; 1,046 | 294 | 56.6 | no |
| + a third tunnel for all, after a failure | 1,516; 915 | 330 | 63.6 | no |

| a narrowing | slow | packets | bytes a byte | kept |
| --- | --- | --- | --- | --- |
| the faults mended | 4,898; 3,838 | 307 | 44.1 | |
| a home line does not shed among servers | 4,728; 3,823 | 307 | 44.2 | yes |
| the base: that, the kill's base, and the six that are left out below, after the first | 4,003; 2,832 | 310 | 44.6 | |
| − quicker lookups | 3,947; 3,242 | 311 | 44.7 | yes |
| − a longer silence before a train, and a quick second train | 4,506; 3,175 | 312 | 45.1 | yes |
| − own turns counted in bytes while shedding | 4,563; 3,361 | 308 | 44.7 | yes |
| − no hedges on a full line of our own | 4,130; 2,987 | 311 | 44.9 | yes |
| − windows ignore our own line's queue | 3,881; 2,860 | 307 | 44.0 | no |
| − shedding as soon as the line is overbooked; − discarding closed tunnels' cells | 3,969; 3,144 and 3,897; 2,883 | 311 | 44.9 | no |
| + two builds at once, and more hedges | 3,277; 2,831 | 318 | 45.4 | yes |
| + use before the echo | 3,561; 2,585 | 309 | 44.5 | yes |
| + a third tunnel from 6 cells a second | 3,645; 2,961 | 312 | 45.1 | yes |
| + a second's rest for a stalled lease | 3,608; 2,731 | 308 | 44.3 | yes |
| + those four | **3,010; 2,246** | 314 | 44.7 | |
| + every retry on two routes | 4,039; 3,058 | 325 | 47.0 | no |
| + a third tunnel for all, after a failure | 4,247; 3,425 | 355 | 50.4 | no |
| + fewer reports of congestion while shedding | 3,984; 2,850 | 309 | 44.5 | no |
| + no guard is skipped for failing more than others | 3,777; 2,722 | 311 | 44.6 | no |

Two builds at once make about a quarter more builds in such a run. What was kept is a little less than the bold rows: it hurries nothing for 24 s after widespread congestion, and lacks two parts of "sooner".

- Taking any other link's answer as proof that our own line works drew a new guard in `StandInTest`. Only a hop's own report counts now.
- Avoiding stalled guards put all of a desk's tunnels on its last live one, and it drew no other (`KilledDeskTest`).

Quicker probing was left out because any neighbour can cause it, and one narrowing was worse with it.

As finally written, on seed 3 and with other work of the same day, the kill had 1,224 slow messages and the narrowing 3,117. Together that is about 1.4 times what the target allows.
`LastingOverloadTest` failed once with these options, before the controller's last change to admission, and passed after it. It was not run without them at the earlier commit.

The whole of `sim scenarios/outage.json --routers 100 --crypto stand-in`, on seeds 9101 to 9103, which were not tuned on, has a p99 of 1.2, 1.12 and 1.02 times the floor, and no failure. Without the options it has 1.35, 1.3, 1.15.
The tail grows with the network, and the whole scenario was not run at a larger size or on real processes.

## A second version

Its code is the commit "Try a repair that hurries only when a pool has lost every tunnel", which the next one reverts. Three things stand in its way:

1. It still costs starved restarts about a second, and the part that does so was not found.
2. `FastTransferTest.aHiddenAddressBuildsNothingForATransferThatItsPublishedTunnelsCarry` fails, with four paths too many. By reading, those are the spares, which a pool that hides its transfers must not have.
3. `OverloadedRestartTest` was not run to its end with it.

- **A pool hurries only when all of its tunnels in one direction have failed.** That is a quarter of the pools in an outage, and not three quarters, and an attacker must be in both tunnels.
- **A popular pool has unpublished spares** in place of a third lease, and only on a router whose address is public. Such a router also avoids a guard that has stalled.
- A hop says whether it is shedding when it answers a build, and not when it accepts it. Its request to leave could fall between the two, and was then lost.
- The quicker lookups, the rest for a stalled lease and the own turns in bytes are as above.

`outage` cut down to 80 s, with the kill after 27 s (back after 8) and the narrowing after 66, run alternately with and without all of this. The simulated runs had ten hot destinations. Runs stopped 6 s after the traffic.

| slow messages | after the kill | after the narrowing |
| --- | --- | --- |
| 180 simulated routers, the sum of 21 seeds | 5,605, then 3,666; fewer on all 21 | 11,530, then 8,453; fewer on 20 |
| 100 real routers on 24 cores, seeds 6101 to 6103 | 111, 115, 81, then 88, 82, 69 | 44, 181, 425, then 12, 195, 105 |

It made about 6% more builds and 1% more packets. The new parts were not measured apart. On one seed among 220 routers, the first three together took the kill from 276 to 184, and the narrowing from 249 to 293.
"Try ways to repair tunnels sooner, each behind a switch" has them, and two that were never run: a shedding relay that refuses at once, and short retries on two routes.

**Two parts of what was measured were then left out, for promise 4.** These are means over eight draws of `scenarios/open/starved.json`.

| restarts, s | median | slowest |
| --- | --- | --- |
| without any of it | 12.7 | 20.8 |
| as measured above | 13.8 | 25.3 |
| less the longer silence before a train, and the quick second train | 13.7 | 21.3 |
| less the changes to lookups and streams too | 13.6 | 21.4 |

The trains had been worth about a tenth after a narrowing. The other part made a pool whose tunnels had all stalled refuse shedding relays four times before it took one. Leaving that out changed none of these draws.

**What it gives a search for guards.** In `HurriedRepairTest`, hostile relays hold still until they are in both of a hidden address's tunnels, and then fail every one that they are in. These are from 300 expiries, and one run each.

| hostile relays, of 30 | 1 | 3 | 6 |
| --- | --- | --- | --- |
| tunnels that served, each of which needs a path anyway | 300 | 315 | 352 |
| paths drawn | 307 | 347 | 390 |

So it shows guards to at most a ninth more middle hops. An attacker who can stall all of a pool's tunnels from outside was not measured; it gets four to six paths at a time in place of two to four.

**Against `179b17f6`**, on real processes, alternately on seeds 7701 to 7703, with three networks side by side on a quiet machine. The new side is this second version as committed, with [lateness](lateness.md). Messages to or from a killed router are left out.

| slow messages | `179b17f6` | new |
| --- | --- | --- |
| the short `outage`, 100 routers on 16 cores: the kill | 58, 122, 375 | 42, 21, void |
| its narrowing | 307, 100, 264 | **486, 235**, void |
| a third of 60 killed at ten times the load, on 13 cores, of about 15,000 | 955, 876, 194 | 379, 698, 35 |
| of those, not delivered by the end | 18, 0, 0 | 0, 0, 0 |
| a fifth of 54 killed, on 3 cores, of about 1,200 | 9, 73, 128 | 20, 21, 70 |

In the void run no router used any CPU or began a build, so they probably never started. Its logs were not kept, and the cause is unknown.
**The narrowing was worse than at `179b17f6` in both runs**, and that was not traced. The whole of `outage` allows about 600 slow messages at this size. The five short runs of either version had 100 to 528, and the three without any had 155 to 506.
That suggests that the target is met at 100 routers, but the short form has less traffic at the kill, and the whole scenario was not run.

## Wrong guesses

- **That the kill was the problem.** The narrowing makes two to three times as many messages slow.
- **That trains failed for being too long.** Shorter ones broke two tests. The reflectors were dead, or the modem had not drained.
- **That a peer should be told of a failing lease before its replacement is built**: 212 slow with it and 196 without, among 300 routers. Hedging every message for 8 s after a failure gave 198 against 216, and cost 4% more packets.
- **That a narrowed relay is held up by the cells of closed tunnels.** They do take 40% of its line for ten seconds, but discarding them changed nothing that was measured.
- A first trace with 50 s of warm-up showed no slow message after the kill. Everything in a run's first 92 s is excused.

## What is left

- **A router with two usable guards often puts every tunnel on one**, because the lower median of two failure counts is the lesser. One more death then takes them all. The rule guards against path bias, so it was left.
- A narrowed floodfill stays saturated, and drops forwarded lookups without a word.
- A sender polls for a new lease set. A floodfill that held the request until the next version would save about a round trip, and most of those lookups.
- A router that has narrowed and still relays is the sender of a fifth of the slow messages.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
