# Overload: who must yield, and how soon

*Begun on 2027-01-04, at `3ed5357`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

*What this page says of tunnels and streams has been [replaced](congestion-control.md).*

**The aim.** In a surge, confirmed messages a second never fall below the rate before it, and waits are normal 30 s after it.
The first is met in the scenario, but not at the start of the audit's harsher surge. **The second is missed**; see the end.

## Thrift

In `scenarios/overload.json` (simulated) the first routers collapsed: at 1,000 routers (2bca3a2) confirmations fell from 730 a second
to under 10, and never recovered. Lookup retries drove it, with 12,000 requests a second at floodfills against 290. Three things
cured that: a budget for those retries, floodfills that shed on backlog, and *thrift*, by which relays say that they are crowded and
destinations then keep to their reservation. That gave 285 to 640 a second against 310 before the surge (400 routers), and at least
3,229 against 3,094 (4,000 routers, 58f2ac2).

## A crowd of newcomers

The audit showed what the scenario could not. On 20 real routers of 2,000 kbit/s, 70 new destinations sending 32 KiB messages took
confirmations from 32 a second to between 1 and 4. Those who had been chatting were refused throughout, and for 45 s afterwards.
`OverloadTest` is the same in virtual time, and fails in the same way. There were three faults.

- **An equal share is too little for those who were there.** They sent many times their reservation, and the network had carried it.
  So the allowance is now the greater of the reservation and a destination's own *habit*. A newcomer has none.
- **Thrift rationed what was accepted, not what was sent.** The crowd's first messages were some 25 s of the whole network's work, and
  all left at once. Now transfers go one at a time with a second of the allowance in flight, and a tunnel behind a full line takes
  one cell at a time.
- **The news came late**: after 2 s of crowding, and to a new tunnel up to 8 s later. Now it is 0.5 s for both.

| `OverloadTest`, chat messages confirmed | in the surge's first 10 s | a second, in all of it | 15 s after it | 32 KiB messages |
| --- | --- | --- | --- | --- |
| with no surge | 240 | 24 | 24 | |
| before | 0 | 2 | 17 | 149 |
| the first two cures | 23 | 26 | 24 | 147 |
| all three | 264 | 24 | 24 | 118 |
| … and easing twice as fast, as chosen below | | 27 | 25 | 113 |

On real routers (`audit/run overload --routers 20`, on a shared machine of 8 cores) a third or more of the chat messages had failed. With
the three cures 3 of 2,705 did (seed 1), and every rule held. With seed 2 none of 3,174 failed, but `goodput_holds` did: 28 and 30 a
second against 34. The chat's own rate had dipped, and the crowd was held to half-empty lines. With the faster easing seed 2 passed,
and none of 2,878 failed; but its rate before the surge was only 22, so that rule can still go either way.

Relays refuse builds no more than they did. Refusing all while crowded was thought of and not tried: a relay cannot tell a newcomer from
a replacement or a restart, and this crowd had its tunnels before any line was full.

## Refuse rather than queue

`./hollowmere sim scenarios/overload.json --routers 400 --seed 1 --duration 470`; simulated. Before the surge 298 messages a second
are confirmed, with a p50 of 0.87 s and a p90 of 1.25 s. Waits are of accepted messages, from when they were due, in a typical 10 s
of the surge's last minute, and 40 s after its end.

| | least and mean confirmed a second | p50, p90 in the surge | p90 after | timeouts |
| --- | --- | --- | --- | --- |
| before (735010d) | 469, 571 | 1.8 s, 32 s | 12 s | 7,950 |
| the three cures; 16 s of debt, 1.5 × habit | 428, 593 | 1.2 s, 11 s | 3.0 s | 8,227 |
| 60 s of debt, 1 × habit | 411, 575 | 1.1 s, 2.5 s | 1.7 s | 4,470 |
| … and thrift renewed only by three crowded tunnels, not two | 431, 618 | 1.3 s, 5.5 s | 3.8 s | 5,039 |
| … and easing twice as fast | 486, 654 | 1.3 s, 4.6 s | 2.3 s | 5,775 |
| 60 s of debt, 1.25 × habit, slow easing | 411, 583 | 1.1 s, 2.4 s | 1.7 s | 3,984 |

A deeper debt sounds laxer, and is the reverse: a conversation that was let in is never held up, and pays by having the next ones
refused at once. None of this raised the worst interval much. What did, from 334 to 469, was another change, which let
floodfills relay.

The last row has the best waits, but too thin a margin on other seeds. **Chosen: 60 s of debt, 1.25 × habit, three tunnels, and fast
easing.** It pays for that margin with a p90 three or four times as long during the surge.

| routers, seed | confirmed before | least: slow, fast | p90 in the surge's last minute: slow, fast | p50, p90 40 s after: fast |
| --- | --- | --- | --- | --- |
| 400, 2 | 298 | 336, 332 | 2.1 s, 7.2 s | 1.0 s, 2.4 s |
| 400, 3 | 310 | 330, 422 | 2.6 s, 6.8 s | 1.0 s, 2.1 s |
| 1,000, 6 | 761 | 780, 868 | 2.6 s, 10 s | 1.2 s, 3.6 s |

With slow easing, `everyday` (400 routers) gave the same figures as before, to the digit, and `storm` a p99 of 1,506 ms against 1,507.

## A burst is not a crowd

With that design (`1597acf`) three things were still wrong on real routers. Small sends were refused on wide, idle lines just after ten 1 MiB messages,
which failed `audit/run short` one time in three. Up to 6% of chat was refused in the audit's `overload`, some of it before the surge. And confirmations
fell in that surge from 25 a second to 7, while every line was full.

The first guess was that the notices came too soon. Sending them after 2 s instead of 0.5 did end the needless refusals, but `overload` then had 72,903
timeouts for 45,337. One signal was doing two jobs: transfers must slow down *at once*, and refusing should *wait* until that has had its chance.

Counting cells by their purpose, in a copy of the audit's plan in virtual time, showed what filled the lines. The crowd's transfers were held to a window,
and a window slows only as queues grow. Half their pieces were second tries of pieces that still stood in a queue, and each piece drew a whole cell of acknowledgement.
In `overload`, when a tenth of the routers died, whole records sent to floodfills rose from 30 a second to 388, where the lost tunnels explained about 100: late acknowledgements were taken for dead homes.

So now a relay says *crowded* or *overloaded*, and [the two do different things](../../docs/protocol/tunnels.md). One change at a time, simulated; "least" is the worst 10 s of the surge:

| `overload --routers 300 --seed 1 --duration 450`; 226 confirmed a second before | least | mean | timeouts |
| --- | --- | --- | --- |
| one signal, no pacing | 258 | 473 | 9,436 |
| two signals, paced transfers, acknowledgements held 200 ms | 302 | 514 | 7,795 |
| … and 6 s, not 1.8, before a home is doubted | 312 | 524 | 6,768 |
| … or a second more before a piece is sent again | 327 | 566 | 7,970 |
| … or no moves off crawling tunnels (not kept) | 326 | 514 | 10,505 |
| … or fewer loop tests (not kept) | 312 | 514 | 7,481 |
| … or a ration of 1.6 times the habit (not kept) | 286 | 485 | 13,441 |
| all but the last, with three tunnels needed for each signal and a ration on trial | 411 | 581 | 8,483 |

The two about tunnels went out again because they undo cures from [the fault search](../measurements/sim-fault-search.md), and promise 4 outranks a rate.
A larger ration, the obvious way to raise the floor, lowered it.

| the audit's plan in virtual time, means of six or eight seeds | chat's p90 in the surge, s | chat failed, of about 3,900 | the crowd's messages |
| --- | --- | --- | --- |
| `1597acf` (three seeds) | 13.2 | 40 | 111 |
| two signals, overloaded only by 80% use | 10.6 | 29 | 153 |
| … or by half a second of reserved traffic waiting | 7.8 | 26 | 157 |
| … acknowledgements held, slower pace | 5.0 | 11 | 170 |
| **as kept** | 4.5 | 3 | 216 |
| relays also put first 3 cells a second of each tunnel older than 15 s (not kept) | 3.2 | 1 | 234 |
| … and younger tunnels get nothing first (not kept) | 2.5 | 2 | 211 |

**Seniority at the relays** is the only one of these that needs no help from the crowd, and the only one that protected the surge's first seconds, in which newcomers build and
publish before anyone has been told anything. But a restarted destination is a newcomer too, and it is promised 45 s. It was not worth that risk.

Even a burst can look like overload for a moment: seven messages of 64 KiB on 2 Mbit/s lines did. So a ration begins on trial, and new streams wait instead of being refused until relays
complain a third time (`OverloadTest`). At first a second was enough, but seven messages of 128 KiB outlasted that with one seed in 24, and 52 short ones were then refused on idle lines.
Now it happens with none of 60. Only making streams wait for 15 s was worse: they used up the ration as it grew, and 8 of 60 failed.

**On real routers**, old and new in turn on an idle machine of 32 cores: `./hollowmere bench scenarios/overload.json --routers 200 --duration 290 --set warmup_s=60`.
Before the surge 155 messages a second were confirmed, and no run broke a promise.

| | least confirmed a second | mean | timeouts |
| --- | --- | --- | --- |
| `1597acf` | 165, 160, 164 | 241, 238, 248 | 7,164, 7,132, 6,079 |
| `bdcefb7` | 194, 194, 210 | 325, 318, 326 | 3,481, 3,705, 2,935 |

So on an idle machine the old design just held too; on 8 cores, which the surge fills, it had fallen to 87 a second, and [the new one](../measurements/scale.md#every-scenario) falls to 122. At the scenario's own 4,000 routers, simulated
(`7554850`, 480 s), 3,050 a second before the surge became at least 4,583 in it.

## What is missed

In [the audit's surge](../reviews/audit-runs.md#before-links-and-congestion-control-were-rebuilt) confirmations still dip, by up to two fifths, nearly always in the first 15 s. Seniority at the relays is what to try next, with
an exception for a restart that a newcomer cannot claim.

Conversations begun in the surge outlast it. They last 30 s on average, so 30 s after a tenfold surge the load is still 1 + 9/e, about four times the usual, and these lines
carry about 2.5 times. Much is then still refused, and the median wait of all messages is back within a fifth of normal only after 60 to 90 s. No sharing-out can change that; only
cheaper messages could.

## A relay short of CPU

It refused only while its lag was over 200 ms, and refusing lowered the lag: a starved relay once took 170 builds in a row (real).
It now goes on refusing until the lag has been under 40 ms for 5 s. That is steadier, and not yet steady: in
`audit/run starved --seed 1 --routers 20`, a relay kept waiting 79% of the time refused 84 builds and took 75, in spells of 10 to 15 s.
Earlier, on a busier machine, one had refused 42 and taken 257.
