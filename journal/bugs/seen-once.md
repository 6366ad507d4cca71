# Failures that were seen once, and not explained

    Findings: K18, K46
    Status: open
    Test: verify/harness/run small

Two runs once showed failures or long waits that nobody has explained, and two more have only a likely cause. Their histories are gone and none has been reproduced, so no test shows them.

| what | now |
| --- | --- |
| [4.1% of an `everyday` failed](../measurements/real-processes-after-15ca741.md) with no fault | **Probably mended.** [A bug with the same symptoms](../measurements/real-processes-after-15ca741.md#a-likely-cause-found-later) was found later, and `RelaySampleTest` guards its cure. The same command and seed failed none of 13,436 in the simulator, and none of 13,592 on its 120 real processes at 99ea1419. That was one run, on four cores, and it had first failed in one of three |
| [A worst minute of 17 s](../measurements/busy-machine.md) | **Open.** Not run again |
| [`outage` 812 went from 58 failures to 537](../measurements/scenarios-after-15ca741.md) | **Open.** Not run again at its 4,000 routers. Nearly all were timeouts. The only ones that have been traced in that scenario, five at 400 routers, were [a long message that congestion overtook](transfers-overtaken-by-congestion.md#in-the-simulated-outage) and those behind it |
| [3% of ordinary messages failed in a `surge`](../reviews/promise-checks.md), against R45, at ab9db456 with seed 11301 | Reproduced in kind. It is now two open bugs, each with a test: [pacing after one lookup has timed out](one-lookup-paces-a-surge.md), and [retries that crowd out other streams](retries-crowd-out-new-streams.md) |
| [Receipts never came](../measurements/small-network-on-real-processes.md) for over 100 s | Not seen again. `verify/audit/small --quick`, seeds 116 and 119 in both modes, kept every rule and failed none of 2,335. Two mended bugs look the same from outside |
| [21 failures in one `unsteady`](../decisions/smaller-receipts.md), all `no_capacity` | Reproduced in kind. That command in the simulator, on three commits, refused 0, 25, 0 and 22 of 52,546 with `no_capacity`, failed none otherwise, and broke no promise. Relays there refuse over half of all builds. A later run was traced: its 25 were the messages of five new streams, on two destinations. `StreamBacklog` refused them after 4 to 30 s, as it is meant to when half of the tunnels have a queue. But a destination that seldom opens streams takes any request for a surge, and these were held to one stream in 12 to 83 s |
| [Memory rose by 1 MB an hour](../decisions/quiet-links-and-quick-acks.md) | Explained, below |
| `LossWarningTest.butSuchATipRaisesNoneIfTheOtherHostCatchesUpFirst` failed with `catching_up`, on a machine with five times as much load as cores | **[Probably mended](short-wait-for-a-host-that-learns-the-view.md).** It then passed 150 runs on four busy cores. A sibling failed so once more, at ten times: in `visitWithoutTheEarlierTip`, the visit's directory was not conclusive, after 3.7 s. So the third host either had stopped serving, or was given only the brief grace |
| [A chat took 27 s to show its backlog](../reviews/mail-and-new-clients-on-real-processes.md), against R90, in `drops chat --seed 270112` at 27d5c07bd | **Open.** Three networks shared its four cores. Alone, the same seed was kept, with smaller backlogs. Nothing came for 10 s after `open`, which fits [a wait for the third host](first-mail-waits-for-a-silent-host.md) |
| A router ended under load and logged nothing, at bcc6e46f | **Open.** Its exit status was not kept, so it may have been a crash of the JVM or a signal. Three more runs with faults, and 117 switches of the compiler, did not repeat it |
| 4,948 confirmed messages of a hosted mailbox were not shown before a real run ended, on a machine with three times as much load as cores | **Probably its last reader's 25 s were too short.** In two more runs of that build and seed, the reader was still working through its backlog then, but their checker crashed. In a third, with more cores and no such limit, all 14,538 were shown in order. A second reader that never acknowledged was there shown two keyed messages after later ones, which was not traced |
| `OverdueTipTest.norIfTheJournalistWhoDeletedItHasLeft` failed once under heavy load | **Open.** Not traced |
| A disk whose 24 saved guards are all gone | Explained and mended, as F1 |

## Later tries, at d02edcac

All were simulated, with stand-in cryptography. None explains what was seen.

| what | try | result |
| --- | --- | --- |
| The worst minute of 17 s | The same scenario, 60 routers and 40 minutes, on seeds 1 to 3 | The worst minute's p99 was 1.2 to 1.5 s, and none of 349,820 failed. The first run was of real processes, so a stall of the machine or the JVM is not ruled out |
| `outage` 812 | That seed, at 400 routers. At 4,000 it needed hours of two cores, and was stopped | None of 252,705 failed, where the old rate would give about 50 |
| [The outage's p99.9 of 10.6 s, up from 6.8](../decisions/conversations-before-transfers.md) | The same run, so another seed and commit | 8.4 s. It does not compare |
| [Sleepers' calls of 113 and 143 s](../reviews/promise-checks.md) | Only read | `Calls` lets a call with outcomes to await go on for 300 s, and a request to a host that is being replaced can take 52 s. Two in turn would fit |
| [110 real routers on four cores never formed](../decisions/lateness.md) | None | It looks like [the collapse on full cores](collapse-on-full-cores.md) |

## The memory is compiled code

Ten real routers at 550eb3a8 ran for 68 minutes with `-XX:NativeMemoryTracking=summary`. They carried 7,415 messages, each on a new stream, from destinations that were replaced every minute. None failed.
The median of their private memory rose by about 0.7 MB an hour, much as before. Three were sampled every ten minutes, from minute 4 to minute 54:

| kB | a floodfill | another | a router with a mailbox and senders |
| --- | --- | --- | --- |
| live heap | 5,010 to 5,012 | 5,025 to 5,028 | 5,836 to 5,811 |
| compiled code | 7,805 to 8,854 | 8,341 to 8,825 | 11,351 to 14,374 |
| of that, in the last ten minutes | 30 | 22 | 50 |

The heap's size, the metaspace, direct buffers and the JVM's internal memory stayed level, and so did the number of open files. Methods that seldom run reach the compiler's threshold late, so the
code cache grows ever more slowly. `-XX:ReservedCodeCacheSize` bounds it at 48 MB. An hour cannot rule out a much slower leak.

## A chat's backlog, again

The plan `drops chat` broke R90 once more, in its first run with encrypted chats, at a0b532fe: one chat showed 77 messages late, until 22 s. The machine had three times as many busy threads as cores. R88 and R89 were kept. It was not traced.

## A stale record just after a restart

In one whole check of two at this code, `WrongClockIT` got `peer_restarted` for a first message to a mailbox whose router had restarted seconds before. By reading, its lookup gave the last run's record, which promise 3 allows for 30 s.
The test now sends that keyed message again once, as a program is told to. Whether the move of records to keepers made that likelier was not measured.

## To try next

Repeat the first three runs on a machine with 32 free cores, keep their histories, and run one router for a day.
