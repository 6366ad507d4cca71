# A surge beside conversations

2027-01-05

Simulated or in virtual time unless it says real, one run for each figure. It continues [admission](stream-admission.md) and [crowds](crowds.md).

**The problem.** In the audit's surge, 70 new destinations send 32 KiB messages beside seven that chat. Confirmations fell by half for 15 s, and a long surge refused a fifth of the chat.
Three tests had also been weakened, and their old versions failed.

## The dip

A copy of the audit's plan on `VirtualNetwork` showed both faults. It was a throwaway; `OverloadTest` now holds the first 15 s to nine tenths of the rate before, and gave 17 of 29 without the cure.

The crowd heard of the queues within seconds. But a first report cut its transfers *from* 64 kB a second, so each destination sent 25 kB before it was slow enough, and its session inits were not paced at all.
Meanwhile a burst of short messages counted as a transfer, so the chat was paced with the crowd. Fair queuing by tunnel was not built: a chatting tunnel needs about twice an equal share here.

| seed 1; 31 confirmed a second before | in the first 15 s | the chat's p90, s | the crowd's messages |
| --- | --- | --- | --- |
| before | 14 | 10.8 | 170 |
| only messages over four datagrams are transfers | 10 | 11.4 | 156 |
| a floor of 500 bytes a second, not 2,000 | 16 | 21.5 | 132 |
| a first cut from 8 kB a second | 19 | 11.4 | 167 |
| relays expedite only the tunnels that are older than the surge (a sketch, with the time written in) | 34 | 1.4 | 152 |
| **transfers by size, cut from 4 kB a second, with their session inits** | 32 | 3.2 | 194 |

Seniority at relays gives the best waits. It was not kept, since a restarted destination is a newcomer too, and it does nothing about a surge from old destinations.
The last row also holds there: 33 a second against 4, with a floor of 1,000. Seed 4 still dipped (23.6 against 25.4), and did not once transfers were cut from the floor itself.
A surge of 80 s failed 117 of 4,955 chat messages before, and none of 8,078 on two seeds after.

**A saved burst lost** (`b97cbc52`, removed in `194703ef`). It let a destination send one long message a minute unpaced, to keep those from timing out in `overload`. They timed out anyway, and a surge from old destinations dipped again.

**On real processes it is not confirmed.** `verify/audit/run overload --routers 20 --seed 1` ran once, on a machine with a load of 150 for 32 cores. No message was refused, but 19 of 2,747 failed, and confirmations fell to 11 and 6 a second from 23.
`overload_restarts --seed 2` was far worse there: 240 of 880 failed, and **restarts took 48 to 64 s, which breaks promise 4**. The twenty routers shared about two cores, and refused builds for lack of CPU.
It is not known how much of either result was the machine. Both must be run again on a quiet one.

Someone else then ran `overload_restarts` 2401 at `6a33da10`, with more CPU, though the machine was still full. Promise 4 held, at 32.8 s, but **413 of 1,856 ordinary messages failed, no fewer than before**, nearly all with `no_capacity`.
Three of the four destinations that were refused also send the audit's probes, several streams a second. To the limiter that is their own surge, and it refuses their other streams with the probes. Counting
requests for one peer once, and sharing the backlog between peers, might cure that. The fourth sent no probes, and was not traced. The copy in virtual time had no restarts or probes, so it could not show this.

## Who is limited

A destination whose requests stay within twice its usual rate is no longer limited, and the usual rate fades during harm. That restores both cases of `CongestionStateTest`. `overload` is very sensitive to this:

| `overload` with 170 s of traffic and its events moved up; timeouts | 350 routers, seed 7 | 700 routers |
| --- | --- | --- |
| `15ca741` | | 327 and 67, on seeds 7 and 8 |
| `7d5b5f7` | 33 | 6, on seed 8 |
| a surge is judged whenever a waiting stream is reviewed, so a pause releases the backlog | | 73,841, on seed 7 |
| judged at each request | 462 | |
| and the usual rate is never above that of the last minute | 210 | **3,405**, on seed 8, with others' changes to tunnels |
| and only destinations with a stream every 5 s or less are exempt | 243 | 445, on seed 8 |

**Slow transfers caused timeouts too.** In `overload` the surge is one of streams. Holding back its few long messages shortened the queues, so more streams were admitted, and the long messages then starved.
At 700 routers, on seed 8:

| | timeouts |
| --- | --- |
| before this work, with the same day's changes to tunnels (`64fe933e`) | 29 |
| the last row above | 445 |
| and a hop without credit reports a shorter wait; two savings on ACKs are off (they were kept) | 213 |
| the shorter wait, and transfers cut from 64 kB a second again | 64 |
| **the shorter wait, and transfers cut from the floor only while the destination has over 64 KiB to send** | **55**, and 180 on seed 7 |

With the last, the copy of the audit's surge neither dips nor fails a chat message in 80 s, on seeds 4 and 6. Two things are given up. A surge from old destinations dips slightly (20.3 a second against 20.9), and
a crowd whose members each send one long message at a time is cut no harder than before.

## A gateway that holds one datagram

`LoadTest` delivered nothing at three datagrams a second, because the same part of each burst was always dropped. Each attempt now begins with another datagram. Pacing the parts had been tried before, and slowed `crowd`'s onset.
Other seeds then showed three more faults. Each row adds to the one above:

| | share of the gateways' capacity | seeds that fail |
| --- | --- | --- |
| session inits rotate | about 0.8 | 7 of 21 |
| a busy peer's streams alternate between its leases | 0.95 | 4 of 41 |
| a stream that waits for a busy peer accepts no more | 0.95 | 2 of 51 |
| reply leases rotate too | 0.95 | 0 of 61 |

Serving a peer's streams by earliest deadline (0.6), or from both ends of the queue (0.65), failed every seed: one stream then sends twice running, to one gateway. So the scheduler keeps its adaptive LIFO, though with no threshold
of its own. `StreamAdmissionTest` pins it. The eight turns a second for fragments are gone: ACKs and fragments share by deficit round robin.

A chat beside a transfer lost messages when the transfer overflowed a gateway, which failed `LoadTest` on 2 of 21 seeds. Such messages are now hedged, and 44 of 44 pass.

## Crowds, before and after

At a commit before the last two changes above, on a quiet machine, with 30 s of traffic: `crowd.json --seed 601 --set warmup_s=92`, and `strangers.json --seed 602 --routers 4000` at 144 messages a router a minute. `7d5b5f7` comes first in each pair. No message failed.

| | confirmed a second at the end | p99 in each 10 s, ms | packets a router a second | bystanders' first contacts, p99 |
| --- | --- | --- | --- | --- |
| `crowd` | 5,929 | 3,262, 1,373, 1,348; 3,322, 1,385, 1,376 | 137; 139 | 1,586; 1,592 |
| its bystanders alone | 1,006 | | 46; 44 | 1,568; 1,601 |
| `crowd`, twice | 11,832 | 3,260, 1,339, 1,331; 3,389, 1,376, 1,358 | 236; 240 | 1,569; 1,609 |
| `strangers` | 9,518 | 7,462, 4,541, 1,529; 4,211, 1,493, 1,495 | 166; 144 | 1,604; 1,653 |

Four times `crowd` was stopped by a time limit after its traffic had ended, with 625,013 confirmed and 14 failed, so it has no figure for packets. `strangers` was not run at twice or four times its load.
`attachments --routers 600 --duration 120 --seed 6` went from a p99 of 10.5 s to 8.5 s.

## A flood that bars newcomers

[Cured later](../bugs/flood-of-new-streams.md). A flood can also *hold* the share low without overloading the destination, by staying just under the estimated capacity, and then no proof of work is asked. Raising the effort whenever the share stays under a quarter was written and
dropped without a measurement: senders send before they have solved a hard puzzle, and unpaid session inits are not counted, so an honest crowd would escape the share. Senders would first have to wait for their solution.
