# Congestion control above the links

*Begun on 2027-01-05, at `b876400`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Everything here is simulated, with one seed for each figure, unless it says otherwise. The links, the cells and the network database were
rewritten at the same time, so a row compares with the others in its own table, and "old" (`cc99feb`) with the whole of the new router.

## The problem

The [first design](overload.md) had nineteen ways of asking whether the network was overloaded, each added for one failure. It collapsed under jitter and
under a crowd, took 24 s over attachments, and refused bystanders.

**Jitter was not read as a queue.** That was the standing guess, and it is wrong. On the old router, `everyday --routers 300 --duration 150` with 60 ms of jitter and one
hot destination, 24,492 messages:

| switched off | failed |
| --- | --- |
| nothing | 5,732 |
| the stream window's delay term | 5,652 |
| the link window's delay term | 5,694 |
| both | 5,673 |
| the link window's *loss* term | **0**, with a p99 of 0.94 times the floor's |

The link took reordering for loss. [That is mended there](link-congestion-control.md). The stream window's delay term went anyway, since relays know their own queues.

**Retries do multiply load.** At twice `crowd`'s load the old router confirmed fewer messages than at once its load (191,037 against 208,877), for 43% more packets and five times the lookups.

## The runs

| name | command, after `./hollowmere sim scenarios/` |
| --- | --- |
| attachments | `attachments.json --routers 200 --duration 120 --crypto stand-in --set warmup_s=50 --set traffic.hot_destinations=1` |
| small overload | `overload.json --routers 150 --duration 220 --crypto stand-in --set warmup_s=50`, the surge from 50 to 160 s, the betrayal at 70 and the kills from 90 |
| overload | `overload.json --routers 850 --duration 110 --set warmup_s=50`, the surge from 40 s to the end, the betrayal at 60, the kills from 70 to 105 |
| outage | `outage.json --routers 1200 --duration 150 --set warmup_s=50 --set traffic.hot_destinations=2`, back after 20 s, lines narrowed from 100 to 150 s |
| crowd, at 1, 2 and 4 times | `crowd.json --routers 400 --duration 40 --set warmup_s=92 --set churn_per_hour=0`, with 900, 1,800 and 3,600 messages a router a minute |
| storm | `storm.json --routers 400 --duration 180 --set warmup_s=50`, its events at 10 and 130 s |

## Windows, rates, or both

Both answer the same reports. *Windows* are TCP with ECN: one for each route, clocked by acknowledgements. *Rates* are DCQCN: no limit at first, a cut for each report,
and growth with time. `2436340` has both, with the constant `CongestionControl.CHOSEN`.

| | windows | rates | **both** |
| --- | --- | --- | --- |
| attachments: p99 | 8.3 s | 9.1 s | 10.5 s |
| small overload: confirmed, timed out | 53,733, 60,141 | 62,001, 4,039 | 62,067, 3,696 |
| crowd, 2 times: confirmed, timed out | 373,042, 55,455 | 341,309, 9,429 | 336,254, 6,415 |
| … packets a router a second; parcels that gateways turned away | 1,910; 2,263,070 | 817; 78,997 | 798; 77,939 |
| `attachments --duration 150` at 1,000 routers, on later code: p99; turned away | | 8.5 s; 26,121 | 8.4 s; 9,338 |

The first row is the fifth slowest of 506 messages, and mostly noise. Windows alone lose clearly: thousands of senders with one parcel each in flight are never limited, and nothing is refused. Rates alone are
nearly as good as both. Windows were kept because they waste a third as many parcels in transfers. It is a close call, and deleting them would be a fair simplification.

## Who is told, and how

Marking cells, as ECN does, was not built. A hop cannot change a cell without breaking the next hop's tag, and a bit that hops could read is a channel from a guard to a far end.
Notices were there already. For the receiver's tunnel, echoing a mark in acknowledgements would take a whole round trip; the gateway's bounce takes half of one, and goes only to the senders that wait.

## What failed

- **A rate for each tunnel.** In the small overload it confirmed 18,899 against the old router's 38,382. Lookups and publications pass any pacer, and streams were let in that could never be served.
- **Pacing every message.** Conversations that had been let in waited 40 s in their own router. The old design had found the same: refuse streams, and let those that have begun go on.
- **Refusing only after long queues had lasted 5 s**, to spare bystanders: 16,072 timeouts. A second of a tenfold surge is ten seconds of work.
- **No memory of what was usual.** Priority for sparse flows got a conversation's cells past a crowd, but its *new streams* were still refused (`OverloadTest`: 13 a second of 24). So an allowance at the usual rate of streams came back,
  smaller than the old `Habit`.
- **No load shedding by relays.** It was deleted, and came back as `LoadShedder`, because an owner cannot tell one narrowed relay from a full network, and moves in a full network did harm
  (35,840 confirmed and 2,536 timeouts, against 38,965 and 961 with none). Whether the shedder pays for itself in `outage` was not measured apart.
- **Sending every opening part by part to a busy peer.** Halves overflowed the receiver's table. It is now done once after a "busy". Doing it for ever after one lost a first contact in `FaultSearchTest`, since each try had a part on a dead lease.
- **Dropping unpaid openings as soon as work is asked.** Honest senders hear of a toll only with their next lookup. They now get what those who pay leave over.
- **Tuning on 150 routers.** That design was worse than the old one at 850, for reasons that did not show in the small network:

| overload; each row adds to the one above | confirmed | timed out | tunnels lost with no hop killed |
| --- | --- | --- | --- |
| old | 100,133 | 464 | 1 |
| as tuned on 150 routers: CoDel at 80 and 400 ms, strict priority | 76,395 | 45,949 | 5,433 |
| classes take turns on the uplink; fewer moves; no burst of streams at the onset; a lower floor for transfers | 92,117 | 12,978 | 584 |
| the first report bites; builds refused at 0.5 s of queue, not 80 ms | 105,553 | 4,168 | 300 |
| CoDel at 40 and 150 ms | 116,011 | 68 | 68 |
| with the network database's new timeouts (about `7d4bba2`) | 118,560 | 65 | 21 |

Strict priority hid the signal: sparse cells filled the line and waited little, while backlogged tunnels starved until their credit timed out.

**Refusing whenever congestion is widespread** then failed 2,559 messages in outage, nearly all by refusal, though nobody's load had grown. Streams are now refused only where they are asked for at over twice the usual
rate. With a burst of three, outage failed 470 and overload timed out 601; with two (chosen), 389 and 119.

## Stalls

Storm's worst minute, over the floor: 2.26 old; 3.85 with slower links that only steer around a suspected hop; 2.83 when a replacement is built after 1.2 s of stall; 1.96 after 0.3 s; 1.49 at `7d4bba2`, which has others' changes too.
The price is a rebuild, counted against the guard, whenever a relay's line stalls for that long.

## First contacts around a restart

One was sent again if all of it left over 6 s after the new incarnation began, which is the two clocks' worst error. [That could deliver it twice](../bugs/first-message-twice.md), so all now fail with `peer_restarted`. A bounce is no proof, since a relay
can invent one. How many the rule saved was not measured.

## Where it stands

| | old | new |
| --- | --- | --- |
| attachments: p99 | 14.2 s | 8.3 s |
| crowd: p99; refused | never; 6,261 | 9.9 s; 276 |
| crowd, 1, 2 and 4 times: confirmed | 208,877; 191,037; not run | 214,785; 336,254; 406,746 |
| … packets a router a second | 809; 1,157 | 575; 798; 1,042 |
| outage: p99; failed | 26.2 s; 623 | 17.1 s; 389 |
| overload: confirmed; timed out; worst p90 of accepted messages in 10 s | 100,133; 464; 31 s | 120,149; 119; 11 s |

The crowd's rows are from just before `c4010f6`; at about `7d4bba2`, 314,818 were confirmed at twice the load. Its senders are fewer and busier than the scenario's, which makes a rate for each peer look better than it would be among strangers who each write once.

**The audit's surge fails, and by more than before** (real processes, a busy machine; `audit/run overload --routers 20 --seed 1`, at `7d4bba2` with a burst of three). Confirmations fell to 10.7 a second from 21.2,
and 330 of 2,274 messages failed, all by refusal of their streams. The old router failed 0 to 47 in its runs. No promise was broken, and waits recovered.
At `b876400` the same seed gave 14.1 from 26.4, and 233 of 2,380. In the first run refusals grew through the surge. The likely cause, not confirmed, is that an application's retries of refused streams
count as a surge, and so keep themselves refused. That is the next thing to mend.

The fault search failed 1 of 300 seeds from 5000 on nearly that code (5076, a restart reached after 80 s; not diagnosed), and none of 300 from 1 before `c4010f6`.

**Missed.** `outage` is far from twice the floor. When lines narrow, the queue at a narrowed floodfill stands at 5 to 20 s for as long as it lasts, and owners give up tunnels that only are slow.
`crowd`'s tail is its first twenty seconds. Beyond 2,000 openings a second, some senders wait tens of seconds or time out instead of being refused at once, because a destination has no way to say "busy" without doing an opening's work.
The waiting list is gone, so a peer that is asked for again and again has no claim to a turn beyond the usual rate of streams.

Not every rule has a test that fails without it. Those without are the prompt closing of tunnels that are left, the demand that a congested gateway hides, probing all tunnels after a stall, and the uplink's turns; only the runs above hold them.
