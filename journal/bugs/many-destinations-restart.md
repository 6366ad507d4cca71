# A restart takes too long when routers are starved of CPU

    Findings: A7
    Status: open
    Test: StarvedRestartTest, TunnelAdmissionTest, ShortOfCpuTest, PacingTest, RefusedBuildsTest, CongestedTunnelTest, VerifiedRouterInfosTest, StartUpIT

A restart can take over 45 s when ten routers start at once, during a surge, on one core that they share with ten more and five busy loops. It took 44.0 s in the last run (seed 7105), where it had taken 76 s, which leaves no margin. [The last section](#the-collapse-of-builds-is-cured) says what is left.

**How it showed.** Row R42 of [the check of the promises](../reviews/promise-checks.md), in the plans `one-core` and `two-cores`. Each restarted router reopens 13 destinations, and on one core gets about 44 ms of CPU a second.

## Where the time went

Real processes, with temporary trace lines and async-profiler. Seconds after the start, for the eight addresses of `one-core`, seed 7105, once each.

| by when | before | after |
| --- | --- | --- |
| the JVM has made the router | 11 | 9 to 12 |
| its destinations are open | 16 to 19 | 15 to 22 |
| it has the time | 28 to 31 | 22 to 28 |
| a tunnel each way | 37 to 55 | 31 to 39 |
| the publication is acknowledged | 46 to 57 | 34 to 42 |
| a probe is confirmed | 55 to 73 | 40 to 47 |

## What was mended

1. **The pacer sent one lead of 20 ms in each turn.** With turns of 400 ms a router used a tenth of its line, and everything waited some 8 s in its queue: echoes, publications, receipts and
   what it relayed. Short of CPU, it now makes up for as much idle line as its turns are late (`Uplink`).
2. **Builds took 60% of a starved router's thread**, and most were refused. Its own lag made builds late and tunnels slow, so 50 pools hedged, replaced and tried six at once. It now builds first
   tunnels two at a time, and all others at one a second (`BuildBudget`).
3. **Each answer's router infos were verified again**, which was a fifth of the thread's time until it had joined (`VerifiedRouterInfos`).
4. **A restarted relay refused builds for 6 to 10 s after its lag had gone.** One that carries nothing and has no destination now accepts at once.
5. **The sender paused for up to 20 s with one tunnel**, and for 3 s after losing its last. It also kept to tunnels that had waited 10 s for credit, while its standby tunnels were idle.
6. The socket accepted one application in each turn, and the start-up cache left out picocli and SQLite.

`BuildPriority` makes no difference here (74 s before it, 72 s with it). Removing it [was a mistake](first-tunnels-lost-priority.md).

**Cost.** A router that is short of CPU can put up to 0.4 s of packets into its modem, and replaces slow tunnels later. A destination with one tunnel asks loaded relays every 3 s, and not every 20 s.
Each router remembers 64 router infos. In one simulated `unsteady` (200 routers, seed 9101), the p99 was 7.8 s before and 8.1 s after, with 5% more builds tried; with fair queuing too, 7.7 s and 29% more.

## Results

The slowest of eight addresses, in seconds. Other work shared the machine, and the same JVM's start varied from 9 to 13 s.

| plan and seed | before | with these changes | and with fair queuing among tunnels |
| --- | --- | --- | --- |
| `two-cores` 7106, 7107, 7108 | over 58, not run, not run | 31.5, 34.6, 37.0 | not run |
| `one-core` 7101 | not run | 49.1 (traced), 53.1 | 49.3 |
| `one-core` 7103 | over 71 | 50.3 | 47.5 |
| `one-core` 7105 | 72.8 | 45.1 (traced) | 56.1 |

The run of 7106 lacked the use of standby tunnels. Two of three runs before the changes also said `not_found` of addresses that were online (R36), and no later run did.

## Why it is open

About 20 of the 45 s pass before the destinations are open, and 5 more before the router has the time. A cold start costs about 1.5 s of CPU until then: 0.4 s in the main thread, 0.55 s in the
router's, and 0.55 s in the compiler's. That does not show that 45 s is impossible. The rest is about 7 s of refused builds, 3 s to publish, and 5 to 15 s in which the sender's thirty waiting
streams for each address pass through full relays. `StarvedRestartTest` plays the part after the cold start in the simulator.

**Tried, and not kept.**
- Compiling later saves a tenth of the process's CPU, but adds a quarter to a half to the router's thread, which is what everything waits for.
- Doubling the ban of a relay that refuses again brought fewer refusals, but no faster restart.
- A guess was that the loopback prober drops slow tunnels whose loops are only late. Of 3,330 loops, 87 were.

**A second attempt,** simulated, with the four rules that were [sketched for narrow relays](restart-among-overloaded-relays.md). These are the slowest of 40 addresses in each draw of `StarvedRestartTest`, where 25 s would pass.

| | s |
| --- | --- |
| as it is, at 7894c4fb | 33, 28, 30, 34, 30 |
| turns | 29, 26, 31 |
| keeping and patience | 34, 30, 34 |
| mild pacing | 30, 30, 42 |
| strict pacing | 80, never, never |
| all four, mild | 20, 19, 22, 28, 24 |
| all four, strict | 17, 24, 14 |

The mild mix is the place to start. It was not kept, since one draw still misses, and it changes how every destination behaves under load. The strict one starves ordinary messages. Neither was run on real processes.

**To try next.** Converting a relay's key to X25519 is 45% of a build, and is repeated for the same twenty relays. A cache must not hold destinations' keys. Destinations that publish nothing make
prekeys that nobody can use. The JDK's AOT cache would shorten the cold start, at [a cost in memory](../decisions/router-footprint.md).

**Attacked.** A second reader found two new bugs: [destinations with no tunnel](first-tunnels-lost-priority.md), and [bursts that overflow a modem](bursts-overflow-modem.md). Forcing the shortage of CPU, which stops hedging,
did no harm: with half of the network dead, 64 destinations were reached in 10 to 12 s. By reading, a hop that reports a queue can only move traffic off its own tunnel, and a guard that delays others only among tunnels that exist.
A profile of the cold start is flat: of 1.8 s until twelve destinations are ready, the compiler has 0.75, the router's thread 0.6 and the main thread 0.4.
`StarvedRestartTest` runs on one thread in virtual time, so the machine cannot change its result. Its first draw took 27 to 57 s on six seeds, where 25 would pass, and every draw must pass.
On seed 5 the simulated restart misses the 45 s even with no cold start, so that is not the only cause: `sim scenarios/open/starved.json --seed 50000001 --crypto stand-in`.
With the new fixes, `one-core` 7105 took 51.8 s on real processes, once. At 2c825c9a, seed 8203 took 46.2 s.

## Nearer, but not cured

At 94481485 the five draws of `StarvedRestartTest` all passed. The cause is [the cure for surges](crowd-transfers-time-out.md), which holds back long messages, and those are half of this plan's.
The simulator still charges all the work: these routers have one core, so their proofs of work run on their own thread as before.

| the slowest of 40 addresses in each draw, where 25 would pass | s |
| --- | --- |
| ecedcdbb, with proofs on workers | 35.3, 32.4 |
| d8c2f236, bulk transfers start near their floor | 30.5, 27.5, 29.2, 28.7, 28.7 |
| 6ff0a10c, long messages are held back | 27.8, 22.6, 25.9, 23.7, 28.8 |
| 94481485, the rest of that work | 24.2, 23.3, 21.8, 24.3, 21.1 |
| e8f3111a, the next five draws | 24.9, 22.4, 26.0, 26.3, 23.4 |

So the five passed by chance, and the test now has thirty, which begin with the same five. On real processes at e8f3111a, `one-core` 9501 missed once in eight restarts, with 46.1 s. It had its cores to itself, on a busy machine.
Seed 7105 missed once too, with 54.0 s, but shared its cores with a build for part of the run.

## A test that cannot pass by chance

Thirty draws could still all pass after some change to the router, which would fail the build. So the test now begins with a draw in which each router has an 80th of a core, and then has the same thirty, with the same limit.
With an 80th, the slowest address took 40 to 51 s in three draws, where 25 would pass. With a 60th it took 27 to 42 s, which is too near. No cure was tried this time, and real processes were not run again.

**A second reader** agrees that it is as strict: it asserts all that it did, and one draw more. It fails for the right reason. With an 80th, four draws (`warmup_s` 50 to 53) took 61 to 83 s, which is more than is recorded above.
Each was reached in the end, and no other promise was broken. Two things are weaker than they look:

- The first draw always fails, so the thirty never run, and a cure for a 25th of a core alone would go unnoticed. Run them by hand before judging one. The first eight took 22 to 25 s, rounded.
- The old and the new test both passed a destination that was *never* reached, since adding the cold start to `Long.MAX_VALUE` overflowed. They also passed a run with no timed restart. Both are mended.

Another reader checked that last change. It is stricter: the bound is the same 25 s, nothing is added to the time, and an empty list fails. Without its annotation the test fails on restarts of over 60 s, and not on an empty list.

## With pacing under overload

[Pacing under overload](restart-among-overloaded-relays.md#the-fourth-attempt-is-merged) does not help here, and may cost a second. These are the slowest of 40 addresses in the test's first eight draws with a 25th of a core, where 25 s would pass.

| | s, in order of size |
| --- | --- |
| without it, at 1e7b7c09 | 22, 23, 24, 25, 25, 25, 25, 25 |
| with it | 24, 25, 25, 25, 26, 26, 27, 28 |

## The collapse of builds is cured

With an 80th of a core, over half of all builds were refused, and the last address had its tunnels after 54 s. Routers were short of CPU because they were building, and so refused each other. A refusal saves the relay 74 µs, and wastes 420 of the owner's.
A router now accepts three small tunnels for each build of its own, however short of CPU it is (`TunnelAdmission.onOwnBuild`). One with no destination refuses as before. Routers' converted keys are also cached (`RouterKeyCache`).
Together they brought that 54 s down to 10 or 12; neither was measured alone. The rest was full lines, which [the cure for overloaded relays](restart-among-overloaded-relays.md) mostly mends.

| the slowest of 40 addresses, in s, where 25 would pass | an 80th | a 25th |
| --- | --- | --- |
| before | 72 | 27 |
| with those two changes | 51, 34 | |
| and the first version of the one controller | 49, 44 | 37, 41 |
| and its cure for overloaded relays | **19, 21** | **25.3, 22, 19, 22, 24, 23** |
| not kept: an urgent lookup also asks two at once, and again after each miss | | 18 to 22 in 15 draws; 25.1, 26.6 |
| not kept: that, and urgent from the third request for a peer | | 18 to 22 in 7 draws; 27.7 |

So about one draw in eight still misses, by up to 3 s, and the test still fails, but no longer at its first draw. **It can pass by chance again.** The median address takes 13 s.
The slow ones lose a whole lookup of 9 s in queues, and then send to a lease whose tunnel has been closed for its queue. Joining takes 2.8 s, of which 2.5 are probably `RELAY_LIST_TIMEOUT`.

On real processes, `one-core` 7105 missed once in eight, with 48.7 s before and 47.3 s with the two changes alone. With the cure for overloaded relays too it kept the promise, at 44.0 s, in one run. About 19 s pass before the router's sockets are open.
That is about 1 s of CPU, a third of it the compiler's, and none of these shortened it beyond the noise: JDK 25's AOT cache, not compiling what runs only at the start, and linking fewer native signatures.

## Two cores miss it too

In [two later checks](../reviews/promise-checks.md), with seven other plans on the neighbouring cores, `two-cores` broke R42. At cf72fa38 (seed 52101) one address of eight took 47.1 s.
At ccc01354 (seed 52201), which has every cure above, **all eight took 57 to 70 s**. The machine was busier then, so this does not show whether the code got worse.

**It has become slower on real processes.** `two-cores` with seed 52301, side by side, once each: the slowest restart took 30.4 s at `179b17f6`, 36.3 s at `cf72fa38`, and 44.2 s at `d44848da`.

**And quicker again.** With [the pacer making up for every late turn, and the cap on shedding](real-outage-is-slow.md), the slowest of 16 restarts on that seed took 25.7 s, in one run on a busy machine.
With [lateness](../decisions/lateness.md) too, the first eight draws of `scenarios/open/starved.json` take 16 to 26 s, where 25 would pass. So one in eight still misses.

## Where the test stands

On 2027-01-08, before the last changes to repairs and to relay lists, its first thirteen draws gave these times for the slowest of 40 addresses, where 25 s would pass:
26.3 with an 80th of a core, and then 18.7, 24.4, 24.2, 23.5, 19.4, 23.0, 28.6, 29.2, 22.2, 28.9, 25.4 and 18.1. So **five of thirteen miss**, by up to 4.2 s. The median address takes 12 to 15 s, or 18 with an 80th.

In each miss the restarted router had published within 4 to 11 s. The sender's lookup and delivery then took 16 to 24 s, among full relays. So what is left in the simulator is the sender's side, and not the start. No cure was tried.

    Findings: K88

The test now begins with a 160th of a core, so that a change to the router cannot let it pass by chance. Its other draws are unchanged.

## What is left is the cold start

    Findings: K29

At f52090fb the test's first six draws with a 25th of a core took 19.7 to 21.9 s, so all would pass. `two-cores` kept every row with seed 33002, and its slowest restart took 40.7 s.
With seed 33001, at ca6302b1 and while tests shared one of its cores, three mailboxes took 46.6 to 48.6 s.

In both runs the application socket opened after 19 to 22 s, and the first destination was ready after 28 to 35. Publishing, the lookup and the message took 6 to 10 s in the first, and up to 19 in the second.
So most of the time is a JVM that starts on a small share of a core. The ways to shorten that which are listed above have been tried, and no new one was.

With [the breaker](starved-routers-accept-and-time-out.md), `two-cores` kept every row on seed 83212, and the slowest of eight restarts took 35.7 s. The test still fails, and `one-core` was not run.
