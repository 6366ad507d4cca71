# Leaving dead and narrowed relays sooner

2027-01-08. It continues [the tail in outages](the-tail-in-outages.md), and applies most of its second version. Simulated with stand-in cryptography, unless it says real.

## The problem

On 100 real routers `outage` had a p99 of 1.55 and 2.24 times the floor, against a target of 1.5. Most *slow* messages, those over 2,330 ms, came when lines narrowed, and that was worse than at `179b17f6`.

## How it was measured

Each run has one event of `outage`, after 14 s of traffic, and 8 s more. Conversations start at about twice the usual rate, so that messages have reached theirs by then. That is harsher than the scenario.

Seeds differ by a factor of five. So a throwaway driver copied the whole simulation's heap 2 s before the event, and ran each option on a copy. A copy with no option gave the same counts as the original.
Each option then costs a third of a run, and meets the same tunnels. Differences under about 6% are still noise. **The seeds in the tables were tuned on.**

## What the traces showed

| cause | cure |
| --- | --- |
| **The first train often failed.** The pause before it was as long as the queue in the last acks, which is a round trip old. By then the modem was full, and dropped the train's end. The next train was 0.7 to 1.4 s later, and the relay lost most packets meanwhile | The pause is three times that queue, up to 200 ms |
| A lightly loaded relay had measured its line, but shed nothing until displaced traffic gave it a queue, one or two seconds later | It also sheds when it is overbooked |
| **One refused build made the queues of leaving tunnels count as widespread congestion**, and a fifth to two fifths of all builds are refused after a narrowing. Every window of that destination shrank, and it looked its peer up only after three timeouts. The rule came after `179b17f6` | It takes four refusals in a row |
| A dead guard carries no tunnel, so it had the least load, and got most of the replacements | A listed router avoids a guard whose link has stalled |
| Tunnels through a dead guard were left after 1.2 s, in case our own line had stalled | None. [Leaving after 0.3 s](#what-it-costs) was tried, and taken back |

With a pause of 200 ms, 32 of 39 narrowed relays had measured their lines within a second. Before, the median relay's first request to leave arrived after 1.3 to 1.9 s; then after 1.1.

## What each change gains

Slow messages, summed over the seeds. Rows with + are each added alone to the row above them that has none.

| a narrowing, 160 routers | seeds 2, 3 | seeds 2 to 5 | kept |
| --- | --- | --- | --- |
| before | 1,020 | | |
| four refusals, and shedding stated when a build is answered | 896; over 4 s, 291 for 429 | | yes |
| and the hurried repair, without spares | 826 | 2,131 | yes |
| + own turns counted in bytes | 777 | | no |
| + signals first for a second; builds declined; no further notices, from a relay that sheds | 921; 863; 850 | 2,298; 2,164; 2,135 | no |
| + those three | 754 | 2,052 | no |
| own turns, a train after three votes and not six, shedding when overbooked, and the longer pause | **565** | **1,527** | the last two |
| that, less the longer pause | 784 | 2,094 | |
| that, less shedding when overbooked | 602 | 1,658 | |
| + a train from 20 ms of delay, not 40 | 526 | 1,420 | no |

Three votes were worth 5% alone. They and the 20 ms were left out, since each false train silences a jittery line.

| a kill, 160 routers, seeds 2 and 3 | slow | builds | kept |
| --- | --- | --- | --- |
| before | 447 | 6,987 | |
| + avoiding a stalled guard | 432 | 6,757 | yes |
| the hurried repair, with that | **236** | 7,160 | yes |
| + two paths at once when only one tunnel has failed | 199 | 9,521 | no: a narrowing was a tenth worse |
| + answers on two routes, and no failing reply lease | 201 | 7,100 | no: it was 5% worse |
| + spares for popular pools; four tunnels in use | 216; 200 | | no: it was 3% and 12% worse |

The spares were built in the 2 s before the event, which counts against them. They also broke a test of hidden transfers.
"Try ways to notice and leave a narrowed relay sooner, each behind a switch" has all of the above.

| on top of what was kept, 140 routers | narrowing, 4 seeds | kill, 5 seeds | kept |
| --- | --- | --- | --- |
| nothing | 1,011 | 673 | |
| + a silent guard left after 0.3 s | | **512**, fewer on all five; 3% more builds | no |
| + pacing at the delivered rate until the train is timed | 963 | | no |
| + a shedding relay declines builds and sends no more notices | 951 | | no |
| + a failing tunnel closed after 0.2 s, not 2 | 985 | | no |
| + a new lease set sent through both tunnels | 1,032 | 673 | no |
| + short messages and retries on two routes | 1,050 | 598 | no |
| + a first timeout of 1.05 s, and no failing reply lease | 994 | 693 | no |
| + tunnels probed every 1.5 s, not 5 | | 666 | no |
| + every replaced lease published at once | | 633 | no: it dates the cut for whoever made it |

Those were switches in a working copy. **After a narrowing, whatever adds packets loses.**

## What it costs

**Builds.** The repair adds 2% after a kill and 7% after a narrowing. They also come sooner. On real processes the busiest moment used more CPU than at `179b17f6` in five pairs of six (below), which has other changes in it too.
Nothing is hurried while a router or its neighbours are short of CPU, or within 24 s of widespread congestion.

**Guards.** Only a listed router tries two paths at once, or avoids a stalled guard. Whoever knows an address can knock out both of its gateways, and would otherwise have found a hidden one's guards twice as fast.
So unlisted routers, which no scenario here has, gain less after a kill.

**Restarts.** Ten draws of `open/starved.json` have a mean median of 13.7 s and a mean slowest of 21.3, against 13.4 and 22.0 before. All sixty draws of `OverloadedRestartTest` were in time, the slowest at 31 s.

**Leaving a silent guard after 0.3 s**, if others had answered meanwhile, is "Leave a silent guard sooner while others answer". In `real-lines`, whose lines stall and recover, it made 1,309 builds for 502, and 5% more packets. So it was reverted.

| one run each, on other seeds | before | after |
| --- | --- | --- |
| `everyday`, 200 routers, 90 s: p99 over the floor; builds | 1.21; 2,380 | 1.02; 2,384 † |
| `real-lines`, 120 routers, 80 s: the same | 1.08; 542 | 1.05; 502 |
| `chaos`, 160 routers: the same | 1.89; 41,837 | 1.80; 43,897 |
| `overload`, 80 routers, 50 s of surge: failed | 0 | 37 † |
| the same with 60 s, four more seeds | 0; 779; 0; 3,344 | 0; 521; 0; 3,188 † |

† With the change for guards that was then reverted.

## Where the targets stand

On seeds that were not tuned on. No unexcused message failed in these whole scenarios, and no promise broke. **None was run at 4,000 routers**: a run of 600 takes a core 19 minutes.

| p99 over the floor | target | measured |
| --- | --- | --- |
| `outage`, 240 routers, seeds 7121 to 7123 | 1.5 | 1.19; 1.37; 1.15 | |
| `outage`, 600 routers, seeds 7101 to 7103 † | 1.5 | **1.96**; 1.31; 1.41 |
| `tenfold`, 100 routers, seed 7111 † | 1.5 | 0.88 |
| `chaos`, 160 routers, seed 501 | 2 | 1.80 |
| `strangers`, 500 routers at its full rate, seed 7124 | 1.15 | **1.33** |

**On real processes** only short forms were run †, alternately with `179b17f6`, on seeds 7201 to 7203. They had 43 s of traffic and stopped 6 s later, so "not delivered" includes what was only late. Killed routers' messages are left out.
The machine's cores waited for its host by up to a third of their time in use, and by different amounts.

| | `179b17f6` | now |
| --- | --- | --- |
| 100 routers on 19 cores, lines narrow at 22 s: slow | 31; 332; 119 | 49; 274; 168 |
| then a fifth are killed at 36 s: slow | 39; 291; 202 | 41; 157; 130 |
| builds for both; the cores' busiest share, % | 2,457; 6,227; 4,967. 40; 51; 38 | 3,055; 6,955; 5,681. 38; 70; 48 |
| a third of 60 killed at ten times the load, on 13 cores: slow, of about 7,500 | 346; 916; 741 | 436; 407; 710 |
| not delivered (none was refused, or had failed) | 44; 37; 0 | 0; 1; 0 |
| builds; the cores' busiest share, % | 3,418; 7,530; 5,247. 40; 50; 37 | 2,640; 2,529; 2,326. 58; 79; 52 |

So a real narrowing is now about as at `179b17f6`, and no better. Whether the whole of `outage` meets its target on 100 real routers is **not known**.

## What limits them

**`outage`.** The target allows about 3,800 slow messages among 600 routers. The kill makes about 800, and the narrowing 2,600 to 4,300, nearly all in its first 20 s.

| after lines narrow (160 routers, medians) | s |
| --- | --- |
| acks show a queue | 0.3 |
| the modem has drained, and the train is timed | 0.8 |
| the owner has been told, through the narrowed line | 1.65; a tenth after 3.6 |
| a new tunnel serves | 2.7; a tenth after 4.3 |

A message needs four pairs of tunnels, and two messages in three find one pair wholly spoilt. It is slow unless that pair works again within about 1.6 s. The first two steps are round trips that a measurement needs.
The third is 200 notices, and the acks of as many links, in half of 512 kbit/s. More copies or tunnels only lengthen that queue.
In the seed that missed, one ordinary destination had 793 of the slow messages; that was not traced.

**`crowd` and `strangers`** were not changed, and `crowd` was not run again. [Their tail is the onset](one-address-under-load.md). In 9 s of `strangers` among 500 routers, ten large tunnels were published after 2.0 s, and sixteen after 2.6. Of the messages over 1,950 ms, 89% were sent in the first three seconds.

**`chaos`.** While 150 ms are added to three lines in ten, a fifth of all messages take over 2,330 ms, evenly throughout. That is the added delay, which the floor leaves out.

**`tenfold`** may be worse at other sizes. Before these changes, a kill among 150 routers overflowed the gateways that three hot addresses had left: 1,232 slow messages, or a second of traffic.

**It is not smaller.** `stream`, `tunnel.client`, `flow` and `netdb.client` have 351 numeric constants and about 12,400 lines without imports and blanks. At `179b17f6` they had 332 and 10,154. That includes slots, wide tunnels and private sites.
The sixteen limiters are now windows, one queue and admission, beside `SendBudget`, the stream's buffer, `SessionInitPacer`, `RetryBudget`, `StarvationGuard` and a tunnel's room: nine.

## Wrong guesses

- **That three queues for each report, in place of 1.5, was the regression**: 674 against 690.
- **That the requests to leave were the bottleneck.** A relay's median one does arrive 0.5 s after its first, and a tenth take over 2 s. But clearing their way gained 4 to 6%.
- That a stale lookup, merged over the leases that a peer has sent, matters: 1%.
- That widespread congestion still did harm once four refusals were needed. Ignoring it altogether gave 2,091 against 2,052.

**Where the code is.** What this entry describes was speed work. It is in commit 3fd9f7bd, and was [left out of the tree](../decisions/sorting-a-refused-change.md).
