# Routers that share full cores do not recover from a large outage

    Findings: K13, K54
    Status: open
    Test: RebuildStormTest, SlowRoutersTest, SlowNeighboursTest; taskset -c 0,1 ./hollowmere bench scenarios/starved/busy-cores.json
    Found by: a model rehearsing the run of 40,000, at 7445290d

446 real routers on 24 cores lost a fifth of their number, [twice](../measurements/forty-thousand-real.md). The other machines stayed full for as long as the runs lasted, nearly three minutes, and 30 to 38% of all messages failed, explicitly.
Promises 4 and 5 broke, and [promise 1's time limit](outcomes-late-on-full-cores.md).

[Doing less when everybody is late](../decisions/lateness.md) came between the two runs. The second had two fifths as many builds, but slower machines, and still sent over twice its calm number of packets.

A volunteer does not share a core with twenty others, but a testnet does, and so will the run of 40,000. On full cores every process gets the same share, which is less than a floodfill needs even when calm. So nothing recovers until the others leave CPU over.
On those machines the network's own forwarding also competes for the cores. Its part was not measured.

**Traced, and cured in part.** Forwarding took 7% of the cores. [Lists of relays took half of the routers' time](../decisions/lists-in-an-outage.md), and now take 15%. After that, 350 routers that were 30% busy survived the loss of a tenth.
446 whose busiest machine was at 62% did not survive a fifth, though they recovered 20 s after the traffic ended. [Nor did 40,000 at 71% survive a tenth](../measurements/forty-thousand-real.md#the-run).

**What limits it.** Repairs need two to three times a calm network's CPU. Once cores are full, live tunnels are given up and over half of all builds are refused, so the need for repairs never falls: 68,000 builds a second went on to the end, where 3,000 are usual.

Slower gossip while neighbours are late was tried again, on 208 simulated routers with 27 floodfills, at 33 and at 37 to a core. It cut the directory's bytes to a third, but 92% and 99% of messages still failed, where all had. It was not kept.

## The cause, and its cure in small networks

The busiest routers fell seconds behind, and everybody took them for dead. Dialling, auditing and replacing them kept them behind. Now [timeouts that destroy state follow how late live neighbours answer](../decisions/slowness-is-not-death.md), which has the figures, the costs and what failed.

Sixty simulated routers never recovered on any of ten seeds. They now recover in about a minute on all of thirty, and break no promise.

**How promise 5 broke.** In five simulated collapses, no reserved cell was dropped and no build went unanswered. All 22 violations were of the checker's third rule: accepted messages timed out over a minute after the last fault.
So were the ten that were read of the real run. They end with the collapse, but [a network that stays starved still accepts too much](starved-routers-accept-and-time-out.md).

**Why it is still open.**

- **Neither 446 nor 40,000 real routers were run again.** No run with the cure had over 100 routers, so none had a large table.
- On real processes, one of three seeds missed promise 4 by 0.3 s. That is [the restart on busy cores](many-destinations-restart.md), whose test is expected to fail.
- While it recovers, a few lookups say `not_found` of a destination that is online (K39). Presumably its renewals were too late.

In the simulator a restart still misses its 45 s on [one seed in 28](deaths-among-slow-relays-fail-messages.md).

## Measured again, with the breaker

This is 2db40816, in which [messages wait while routers are overloaded](starved-routers-accept-and-time-out.md). The real runs had the same changes on a slightly earlier base. Every seed was new and ran once.

**Sixty real routers,** `starved/busy-cores` on four cores, of which they kept one. The machine was busier than before, so it took four for them to be about half full.

| seed | cores busy before | promises broken | failed | slowest restart, s | packets a second, 60 to 120 s after | builds a second, then |
| --- | --- | --- | --- | --- | --- | --- |
| 8311 | 67 to 81% | none | 0 | 23.2 | 3,778 | 1.0 |
| 8312 | 40 to 76% | none | 0 | 19.6 | 3,633 | 0.8 |
| 8313 | 43 to 51% | none | 0 | 21.0 | 3,431 | 0.9 |
| 8311, with no fault | | none | 0 | | 3,801 | 2.4 |

Packets were at worst 1.20 times those of the 30 s before the fault. Builds were up to 2.5 times those, when no tunnel was yet due for renewal, but under half of those with no fault.
There was no run without the breaker on four cores, so this does not show what it adds. **The worst run** was one of ca6302b1 on two cores, which were full before the fault: all 43 restarts missed, the slowest at 92 s, and 230 messages failed. That was not run again.

**Simulated,** on seeds 8501 to 8520, no promise broke and no message failed from 60 s after the fault. The slowest restart took 38.7 s. From 13 to 389 of about 7,000 messages failed before that.
Packets were then 3,490 to 4,197 a second. Only `RebuildStormTest`'s own seed was compared with a run without the fault.

**Thirty real routers that stay short of CPU** for 110 s, on one core beside busy loops. The shares are estimated from the numbers of threads.

| busy loops | share of the CPU needed | seed | delivered | refused | timed out | slowest outcome, s | slowest reply, s | no failure from |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | a third | 8402 | 2,301 | 192 | 0 | 38.0 | 55.2 | the CPU's return |
| 130 | a fifth | 8403 | 1,005 | 1,757 | 100 | 51.0 | 55.0 | 10 s after it |

**Cost,** with 100 simulated routers, before and after. No message failed.

| | p99, ms | packets a second for each router |
| --- | --- | --- |
| `everyday`, two seeds | 1,319 and 1,233; 1,311 and 1,247 | 52.6; 52.5 |
| `storm`, two seeds | 1,406 and 1,349; 1,405 and 1,319 | 71.6; 71.3 |
| `outage`, one seed | 2,116; 1,993 | 164; 165 |

**Still not done.** Neither 446 nor 40,000 real routers were run again. Each layer still has its own budget for retries. And a starved router still reads stale packets: in the simulator the busiest fell over a minute behind.

**Since then,** routers [do less as soon as their cores are full](../decisions/doing-less-on-full-cores.md). They also [rest between turns](../decisions/resting-on-full-cores.md). That entry has the latest runs of 1,000 real routers, and what is left.

**At `2f4e8818`, [40,000 real routers](../measurements/forty-thousand-again.md) did not collapse.** Without the six addresses that [fell behind](hot-addresses-fall-behind.md), 110 of 3.3 million messages failed after the loss, and the worst ten seconds had a p99 of 8.2 s.
Half of the machines were calm again 90 s after the first loss, and the last after 170. The aim is no failure, 5 s and a minute, so this stays open.

**[Storms among 1,300 real routers](../measurements/the-stops-on-crowded-machines.md#old-and-new-in-turn) on 32 cores** failed 26 to 94 messages in the three runs whose hosts withheld about a tenth of the time, and one of those was of `b664abbb`.
On a quiet host none failed, and the worst ten seconds had 3.4 to 4.4 s. [Another rule for rests](../decisions/who-rests.md) was no better, and was taken out.

[The third rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-third), of 6,400 routers on machines that were half busy, failed no message through the loss of a tenth, and its worst ten seconds had 2.2 s. No run on full cores was repeated.
