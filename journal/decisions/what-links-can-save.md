# What links can still save, and rests that end when the cores have room

2027-01-10. It continues [fewer wake-ups](fewer-wake-ups.md) and [resting on full cores](resting-on-full-cores.md). Figures are simulated with stand-in cryptography, one run each, and for each router and second, unless marked real.

## The problem

[With a large table](../measurements/large-table-rehearsal.md) and 20 routers to a core, machines were 70% busy when calm. The aim was a third fewer packets and a third less CPU, with no worse p99.

**It is missed.** Neither packets nor wake-ups fell. Everything that saved more than 3% lengthens repairs. What did improve is the wait on a machine whose cores were full a moment ago.

## Where the packets and wake-ups go

`1d4265c9` counts each packet by its first frame, and each wake-up by its first cause. It has the switches below too. This is the last 30 s of
`everyday --routers 2500 --set floodfill_share=0.48 --set warmup_s=70 --duration 90 --seed 9101` at `b4609645`. A router sends 0.83 messages and dials 1.74 links.

| | packets | wake-ups | the least packets that this design needs, by arithmetic |
| --- | --- | --- | --- |
| cells and datagrams | 23.7 | 21.7 | about 22, of which messages and receipts are 12 |
| requests at floodfills, mostly renewals | 2.5 | 0.8 | 2.5 |
| lone acks | 22.6 | 1.6 | 17.5: one for each burst on each link |
| keepalives | 11.7 | 0.8 | 11.7, if a dead lease is to be found in 5 s |
| bare handshakes | 3.9 | 2.6 | 2.3: the rest are repeats, mostly to dead floodfills |
| gossip, pings and registrations | 1.5 | 1.4 | 1.5 |
| credit, notices and builds | 1.8 | 1.2 | 1.0 |
| resends, and links' pings | 1.2 | 0.6 | 0.6 |
| a probe's timer, whose ack lay unread | | 2.2 | |
| other timers, and the application | | 2.0 | |
| all | 69 | 35 | about 59 |

The third rehearsal, which was real, had 66 packets when calm, with 13.7 keepalives and about 20 acks.

## What was tried

"Q" is `everyday --routers 200 --duration 60 --set floodfill_share=0.3 --set warmup_s=60`. Chance moves its p99 by about 40 ms.

| Q, seed 9201 | packets | wake-ups | p99, ms |
| --- | --- | --- | --- |
| as it was | 57.8 | 29.5 | 1,641 |
| no quick ack for a full-size packet, since more may follow | 55.9 | 31.4 | 1,702 |
| that, with acks delayed for up to 35 ms, and not 20 | 55.9 | 30.4 | 1,641 |
| that, with 12 to 50 ms | 55.6 | 28.9 | 1,646 |
| a quick ack only for a burst's first packet, and 35 ms | 56.4 | 30.2 | 1,685 |
| no quick acks, and 35 ms | 55.1 | 34.6 | 1,669 |
| no quick acks, and 15 to 50 ms | 54.8 | 33.1 | 1,666 |
| slow keepalives on all links between relays | 51.1 | 29.4 | 1,673 |

**Acks cannot be merged, because links are so sparse.** I expected to save the five that are a burst's second to fourth, and saved two or three. With no quick acks and 50 ms there are still 19 acks, where there were 22.
Its best trade, 12 to 50 ms, adds 30 ms to every repair.

"S" is `storm --routers 400 --duration 100 --set floodfill_share=0.48 --set warmup_s=60 --seed 9201`, with a tenth dying from 50 to 80 s.

| S | packets: calm; 60 to 90 s | wake-ups then | p99; p99.9, ms |
| --- | --- | --- | --- |
| as it was | 61.5; 107.2 | 55.0 | 1,861; 3,194 |
| 12 to 50 ms, as above | 59.0; 105.7 | 55.8 | 1,931; 3,625 |
| slow keepalives | 52.9; **108.0** | 58.5 | **2,650; 12,274** |
| no "stalled" for a renewal that wants no reply | 61.1; 107.2 | 55.0 | 1,856; 3,162 |

**Slow keepalives do not lower the peak at all.** What is sent into dead tunnels takes back the seven that they save. They would make a calm machine look emptier, and give it no more room for a storm.
On overfull cores, where links already turn quiet, keeping them quick changed little on two seeds of `starved/large-run`.

Three small cuts of wake-ups were then measured on Q, seed 9202, from 30.8:

| | wake-ups |
| --- | --- |
| The packets that keep reflectors open are deferrable, where they were pings | 30.0 |
| A dial's first timeout is up to 330 ms, and not 200, which a quarter of all round trips exceed | 30.4 |
| A gap in a short burst is not acknowledged at once | 30.3 |

A fixed 330 ms failed `HandshakeTest`'s limit for a lost initiation, so it was made to follow the router's recent links. All three together are `652b93e9`. These runs have 200 routers, and 130 in `outage`, for 100 to 120 s on the new seeds 9401 to 9403. No message failed.

| p99, ms | `deecd76e` | all three | only the first, `f52fc913` |
| --- | --- | --- | --- |
| `everyday` | 1,454; 1,297; 1,376 | 1,526; 1,279; 1,388 | 1,494; 1,329; 1,382 |
| `storm` | 2,446; 2,126; 2,047 | 1,915; 2,261; 2,133 | 2,260; 2,357; 2,225 |
| `outage` | 3,790; 2,513; 3,670 | **4,000; 3,529; 3,768** | 3,725; 2,725; 3,605 |
| `everyday`'s wake-ups | 28.5; 29.4; 29.6 | 27.2; 28.4; 29.1 | 27.8; 28.6; 28.8 |

The other two delay the suspicion of a dead router by up to 90 ms and a repair by up to 20, and `outage` was worse on every seed. That may be chance, but they gain too little to find out.
The first touches no repair. Its p99 is higher in six of these nine runs, so four more seeds of `everyday` were run with even traffic, which varies less: 1,369, 1,446, 1,446 and 1,334 became 1,321, 1,481, 1,426 and 1,302.
It is not in the tree either. It saves about 0.6% of the CPU, by arithmetic, and with it a case of `SharedCoresTest` found a ratio of 6.3 where it allows 6. Whether that is the change or only its draws was not found out.

**Not built:** marking all but the last packet of a burst deferrable, so that each hop wakes once for it. On paper it saves three to five wake-ups. But jitter reorders most bursts, so each hop must wait for stragglers, which adds about 60 ms to a first contact.

## Needless resends were not the trouble

In the first rehearsal a floodfill resent 6 packets a second and probed with 10, and I meant to cure that first. It could not be reproduced.
With 16 simulated machines that rested for 0 to 57 ms each, changing every 20 s, and stalled for 5 to 30% of their time, resends stayed at 0.32 and probes at 0.37. The margin that follows the upper quartile of neighbours covers it.
In the third rehearsal's history, which is real, repeated packets of over 120 bytes were 0.22 when calm and at most 1.0 in the faults. They reach 1.9 in the simulator only when the cores are far too few. So the first rehearsal's figure probably came of its starved machines.

## The storm's peak

It is 1.74 times the calm in S, where the aim is 1.4. Of the 46 packets that are added, with their acks, and by arithmetic on the counts:

| | packets |
| --- | --- |
| more messages and receipts: the traffic is still growing in the calm window, and some are resent | about 16 |
| probes of dead routers, and dials to them | 7 |
| new tunnels' builds, echoes and loops, and echoes of the outbound tunnels beside a stalled one | about 10 |
| notices of dead gateways, floodfills and hops | 4 |
| new versions of lease sets, and lookups | about 8 |
| pings for the time and for audits, which each lost link sets off | 3 |
| fewer keepalives | −3 |

No row is mostly waste, and each was cut before, in [the earlier entry](fewer-wake-ups.md#the-storm).

## Rests only while the cores have little idle time

A router rested when its thread waited 2.5 times as long as it ran. That misleads in two ways:

- The rest outlasted its cause by half a minute. After 5 s of full cores, `lab busy drops` had a p50 of 26 to 30 ms, where `4498513b` has 8.
- On virtual machines a thread can wait that long while cores are idle. The third rehearsal's calm p50 was 900 to 1,000 ms, against the simulator's 670, on machines that were 40% idle. How much of that is rests, and how much the hosts' withheld time, is not known.

A rest that simply falls faster had [failed messages](resting-on-full-cores.md#the-design), since it cannot tell free cores from cores that its own resting has freed. So the router now also reads how idle the cores are on which it may run. In a second in which they were a quarter idle, the rest is halved.
Halving adds at most about a tenth to the work, for which there is then room. Busier cores see the old rule, and so does the simulator, whose cores are never both contended and idle. Reading `/proc/stat` takes 30 µs on 32 cores, and is done only for 45 s after a long wait.

My first rule ended the rest only on cores that were half idle. On a crowded machine the same load left them 28% idle, and the rest stayed.

**Real**, on four quiet cores, in turn: `lab busy drops --drops 3000 --callers 64 --routers 4 --rates 50,150 --seconds 15` on 14 routers. All letters were confirmed.

| | before | `3b1600ef` |
| --- | --- | --- |
| p50 at 50 a second, ms | 34, 39, 30 | **9, 11, 12** |
| p99 | 96, 105, 77 | 52, 33, 65 |
| p50 at 150 | 23, 46, 28 | 20, 46, 33 |
| a host's thread at 50, µs a message | 832, 913, 768 | 794, 1,166, 1,215 |
| at 150 | 527, 542, 504 | 613, 611, 582 |

The fourth rehearsal had this rule, among other changes. Its calm machines were 57% busy, and a router rested for 5 ms between turns. But its calm p50 was 908 ms, **about as before**, so rests were the smaller part of that wait.
A typical message spent 137 ms at its 14 stops, where the simulator has about 11. That follows the time that the machines' hosts withheld: its median was 32 ms where they withheld under 6%, and 240 where over 20%.

The price is the CPU that those rests saved. A router in a container whose quota is used up, on a machine that is idle, no longer rests either. That was not measured.

## Two hard cases that remain

Both cures were [tried later](who-rests.md), and neither stayed.

**A few late routers slow every repair.** In the fourth rehearsal, which was real, Asia was cut off, and the other regions' messages had a p99 of 18 to 28 s for half a minute.
These are builds of routers that were not cut off, in those 30 s, and their tunnels that had a hop in Asia. The first column is from a third of the history. The others are
`everyday --routers 300 --duration 70 --set floodfill_share=0.48 --set warmup_s=60 --seed 9501` with a `partition` of `region:asia` at 30 s, and then also a `degrade` of 3% by a `delay_ms` of 1,500.

| seconds: median; p90 | real | simulated | with 3% late |
| --- | --- | --- | --- |
| a build that works | 1.9; 4.6 | 0.6; 1.0 | 0.6; 1.4 |
| a build whose middle hop is cut off, until "unreachable" | **10.3; 13.1** | 2.5; 2.8 | 3.2; **13.0** |
| an inbound tunnel whose middle hop is cut off, until it leaves service | 6.7; 15.5 | 3.2; 4.5 | 3.5; 5.1 |

Late answers from any two subnets make a relay wait up to 15 s for a dial, and a large network with a starved machine always has two. By the code, an owner that is short of CPU then has one build under way in each direction of a pool, and three in all, so each dead hop holds a repair up for that long.
That last step was not traced. The next thing to try is that a build which is far older than the router's successful ones stops counting against those limits, without being given up. It needs runs on full cores, since the limits are what breaks a storm's feedback.
Most of the 260,000 unreachable builds were those of the routers that were cut off, which spent their budgets of 240.

**Routers that the scheduler favours never rest.** The benchmark runs all but floodfills under `nice`. Floodfills then hardly wait for a core, so they go on waking for every packet while the others starve.
`starved/large-run --routers 400 --duration 130 --set floodfill_share=0.4 --set events.0.at_s=45 --seed 9302` failed 42 messages, and 440 at `3b1600ef`. Its worst ten seconds had a p99 of 29 s, and its slowest restart took 27 s.
With `--set network.nice=0` none failed, and those figures were 2.4 and 8.5 s. Seed 9301 failed none with `nice`. That `nice` decides it is shown by this one seed, and the reason is by reading. Resting whenever the cores have no idle time might cure it, but would also slow a lone relay beside a compiler, to no purpose.

## A hot address whose thread is starved

In the second run of 40,000, which was real, three of five hot addresses fell behind while the network was calm. Each was on a machine whose host withheld a third to a half of its time at some point. One, which needed over half of a core, got 11 to 40%.
Their machines dropped almost no packets, and such a router rests for about 10 ms at most, so rests are not the cause. Before any fault, they and a fourth that recovered lost 138 inbound tunnels and one outbound, in bursts, with hops on unrelated machines. The history does not say why.

A working copy made a simulated hot router's thread 18 times slower throughout, and 60 times from 25 to 55 s. Without that second step it is 66 to 90% busy, and fails nothing. The run is
`tenfold --routers 100 --duration 130 --seed 9601`, with a core for each router, a warm-up of 70 s, no events, and 400 messages a minute from each router to one address.

| one seed | failed, of 64,000 | median wait at 90 to 100 s; at the end |
| --- | --- | --- |
| as it is: the owner closed 22 inbound tunnels for their queues, and gateways ended 5 | 2,800 | 6.5 s; 5.3 s |
| gateways refuse within the reservation once they hold a window | 2,961 | 4.7 s; 2.9 s |
| the owner closes no tunnel for its queue | 2,890 | 5.2 s; 1.5 s |
| both | 3,138 | **1.0 s; 1.0 s** |

**So ending those tunnels makes the trouble last, but the failures come of the starvation itself.** Both rules take a queue for a bad relay, when the slow party is the owner. Neither switch can ship as it is, since those rules bound what a really slow relay can do.
The next thing to try is that an owner whose own thread is behind keeps its inbound tunnels, as it does when its own line is full.

## What stands in the way of Tor's CPU

**Real**, 100 routers on five cores, three seeds: a message costs 13.0 to 13.3 ms at `0d4a7476`, 16.4 to 17.0 at `4498513b`, and 6.1 to 6.3 with Tor.

1. **Over three fifths of the wake-ups are cells that a tunnel must carry:** 22 of 35 in the first table. With every other wake-up gone, and all costing alike, a message would still take about 8 ms.
2. **Nearly half of those cells are not messages or receipts.** They are renewals, their replies, lookups and tests. Promise 3 needs a renewal of every address every 16 s, through a tunnel of its own.
3. **A turn costs 2.8 times a bare relay's**, and [no method stands out](flat-path.md#where-the-rest-goes). The optimising compiler takes a third off, but needs more memory and a costlier start.

So Tor's figure needs both cheaper turns and fewer cells. A third off each would about reach it. The first means optimised code that routers share, and the second a weaker promise 3 or two-way tunnels. Links have at most 15% of the packets left to give, and their timers and acks a fifth of the wake-ups.
