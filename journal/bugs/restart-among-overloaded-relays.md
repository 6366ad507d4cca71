# A restart among overloaded relays can take over 45 s

    Findings: K1
    Status: fixed
    Test: OverloadedRestartTest, StreamAdmissionTest

Promise 4 can be missed when the only relays left are narrow and overloaded. A restarted destination was at first reached after up to 65 s in simulation, and after 110 s or more with 400 kbit/s lines.
[The third attempt](#the-third-attempt) brought the usual time down to 35 s, but broke the promise in another plan, and was undone. [The fourth](#the-fourth-attempt) mends that, and [is merged](#the-fourth-attempt-is-merged). The usual time was then about 35 s, and one draw in four still missed. [The fifth](#the-fifth-attempt) cured it.

**How it shows.** `sim --explore --seed 7001679`, with `warmup_s` from 50 to 58: 3 of 9 runs missed at first. The test uses the same plan with narrower lines and a longer surge, where nearly all missed.
The plan as it was drawn is not among the regressions, since it would fail them by chance.

**Cause.** The router joins and builds in 10 s. Every middle hop is narrow, and gives each of its 40 tunnels about a cell a second. Traces show where the rest goes:

- **The sender is overloaded itself.** It admits 2.5 streams a second, and can send one session init a second or less. The restarted peer is one of 15 with a backlog, so it gets a try every 20 to 30 s. Admission did not see that when this was traced. It has since got [a window](lasting-overload.md).
- **A new tunnel sends its first 40 cells at once**, which is 40 s of queue. The owner closes it after 6 s, and its replacement does the same. `SlowStart` should prevent that, but its rate grows with time even while the tunnel is idle.
- **Lookups are not paced.** Each router sends about seven requests a second, mostly retries, and they fill the lines while stream data is paused.
- A third of a narrow line goes to acks, credit, notices and builds.

**What was tried.** [Larger tunnels](collapse-on-narrow-gateways.md), [fewer guards](herding-to-new-guards.md), [a second pool](watching-endpoint.md) and
[the cure for surges](surge-stalls-conversations.md), with its fair queuing, made no clear difference. These were sketches, each on four to nine draws that vary by 25 s or so. None was kept, since none got all draws under 45 s.

| | usual time, s |
| --- | --- |
| as it is | 100 |
| only one lookup a second while queues are reported | 60 to 100 |
| and publications exempt from that, a slow start that grows with use, credit for one cell every 2 s, and no tunnel replaced for its queue | 75 |
| and no new stream while the scheduler's round takes over 1 s | 40 to 60 |
| and stricter admission, slower pacing, or priority for peers that are asked for again and again | 55 to 100 |
| the fourth row, but tunnels closed at 3 s of queue | 95 |

Bounding credit by the line would not be enough: the least window, three cells, is already three seconds here.

**Measured again, with the window for new streams,** at 7894c4fb: the nine draws took 82, 51, 106, 111, 58, 114, 109, 29 and 45 s, so seven miss. In one that was examined, 44 messages were delivered in the 80 s after the servers died.
The narrow lines are full throughout, and about half of that is cells.

**A second attempt** sketched four rules, and ran each mix on the first six draws:

- *Pacing.* While a queue is widespread, a `RateController` paces all of a destination's fragments, and another its lookups. *Mild* reacts to 300 ms and has a floor of 1,000 bytes a second, *strict* to 100 ms with a floor of 300.
- *Turns.* A stream that has its peer's turn from `StarvationGuard` passes both pacers and the scheduler, with its lookup and a short first message. So does a first publication.
- *Keeping.* While a queue is widespread, no tunnel is closed or replaced for its own.
- *Patience.* A pool that has a fit tunnel waits four times as long after a refusal.

| | the six draws, s | miss |
| --- | --- | --- |
| as it is | 82, 51, 106, 111, 58, 114 | 6 |
| mild pacing | 64, 112, 56, 76, 76, 56 | 6 |
| keeping and patience | never, 106, 113, 55, 73, 91 | 6 |
| turns, keeping and patience | 98, 26, never, never, 19, 24 | 3 |
| strict pacing and turns | 67, 72, 48, 39, 56, 73 | 5 |
| and keeping | 42, 31, 22, 47, 85, 68 | 3 |
| all four, mild | 60, 68, 31, 70, 34, 37 | 3 |
| all four, strict | 41, 41, 29, 41, 57, 18 | 1 |

No rule helps much alone: once tunnels stay and senders hold back, the queues are short enough for a stream with a turn. None was kept. Each mix still misses, and the strict one gains by starving every message that is not
retried again and again, as the probes are: it confirmed 93 ordinary messages in [the starved plan](many-destinations-restart.md), where 151 are now. The mild one was not run against the other overload tests.

## The third attempt

All simulated. Every datagram of one draw (`warmup_s=54`, 101 s) was followed from its owner to the endpoint, the gateway and the receiver. These are the 40 s from 15 s after the restart.

| what was seen | why |
| --- | --- |
| The first publication's six cells took 1 to 16 s to reach the endpoint. Its retries queued behind it, for up to 65 s | A relay that sheds load expedites only the reservation, half a cell a second. The rest waits behind thirty full tunnels |
| 57% of lookup requests and half of all fragments never reached an endpoint | Their tunnels were closed for their queues, 112 times |
| 485 of 563 lookups timed out | That, and the five dead routers' addresses are asked for without end |
| Only a third of the fragments that reached an endpoint found their lease | Senders could not look the new ones up |

So it is congestion collapse. What keeps within the reservation crosses in half a second, and nothing else can be hurried, since a relay cannot tell a lookup from data. The queue must therefore stand at the sender.
With that alone, the prober had the new leases after 23 s, and then sent nothing to them for 30 s, because its lookups and other peers took all the room.

**What was built.** A destination counted as overloaded for 30 s once half of its tunnels had 0.5 s of queue, relays had reported queues both ways, and a lookup or a round of a publication had failed. Meanwhile:

- Each outbound tunnel carried 1.5 times its reservation, requests to floodfills included.
- Lookups took turns at one request a second.
- First contacts with peers that have just started had a share of their own in the scheduler. The newest went first: in order, old streams spent that share on a lease that had been replaced.

| | draws | median, s | slowest, s | miss |
| --- | --- | --- | --- | --- |
| before | 9 | 90 | never | 8 |
| as built | 15 | 35 | 52 | 4 |
| if long queues both ways were enough to count as overload | 18 | 29 | 49 | 1 |
| and a quiet tunnel could save up four expedited cells | 18 | 28 | 39 | 0 |
| if only queues of 2 s counted, whether or not requests fail | 12 | 39 | 64 | 4 |

**The third and fourth rows were dropped first.** They take a passing surge for a collapse: the p99 of `narrow-host` (40 routers, 120 s) rose from 2.9 s to 27 s with the third, and a variant of the fourth failed two cases of `OverloadTest`. As built, it stayed at 2.9 s.
Priority for first receipts gained nothing. Waiting 3 s before believing the queues lost much of the gain, and keeping jammed tunnels lost some.

**Why it was undone.** All of `core`'s tests and 200 seeds of the search passed. But three restarts in the regression `1420` then took 48 to 56 s, of which 14 to 36 s went on looking up. That was not traced.
The guess is that one lookup a second is far too few where relays are swamped only for a while, or where some tunnels are sound. The state would also let hostile hops in both directions slow short messages, which they were wrongly thought unable to do.

## The fourth attempt

All simulated.

**Why the third broke `1420`.** There were two causes.

- **It held on for 30 s, whatever happened.** The sender's queues were gone 5 s after it began to hold back. For the next 25 s it served up to twenty lookups at one request a second, over idle tunnels.
- **Requests to floodfills starved the streams.** They were charged to the tunnel's rate, and could run ahead of it. With only the first cause mended, streams that held good leases sent nothing for 13 s, and one draw took 69 s.

**What was changed.** Requests are no longer charged, and stream data gets the reservation itself. Each tunnel has its own rate, which a queue of 0.3 s resets, and which grows with use from 4 s later.
The rate of lookups doubles every 3 s while the best tunnel has no queue. So hostile hops can hold down only their own tunnels, though the others start slowly too. That is little help [if every tunnel has one](false-queues-slow-a-destination.md).

| | draws of the test's plan | miss | slowest, s | slowest restart in draws of `1420`, s |
| --- | --- | --- | --- | --- |
| no pacing (the first figures are the third attempt's) | 9 | 8 | never | 20 to 26, in 8 |
| the third attempt | 12 | 3 | 52 | 56, in 1 |
| rates grow with time | 12 | 4 | 56 | 28 to 69, in 4 |
| and requests are not charged | 12 | 3 | 75 | 23 to 31, in 4 |
| **and data's rate grows with use: the whole cure** | 24 | 4 | 49 | 24 to 36, in 8 |
| the same, but a tunnel does not pause again for a long queue | 24 | 8 | never | 26 to 32, in 4 |

The whole cure's median is 35 s. These sketches of it each had 20 draws, and the sketch alone missed 4. Only large differences mean anything.

| | miss | |
| --- | --- | --- |
| two lookups a second | 5 | |
| and less stream data, with first contacts strictly first | 3 | |
| long queues are enough to count as overload | 8 | |
| the worst tunnel sets the rate of lookups, and rates are held for 8 s | 2 | With the next row, `1420` took up to 48 s |
| relays let a quiet tunnel save up four expedited cells | 2 | Fails `CellPriorityTest`: a relay that sheds load then expedites more than it reserved |

**The misses.** Three were traced, in the variant of the first table's fourth row. In two, the time went on looking up: the sender's lookups shared one request a second, most of them timed out, and the restarted peer's failed three to five times.
Meanwhile it changed its leases. In the third, a first message arrived after 35 s, but the publication took 46 s to be acknowledged, and some receipts were lost.
In two draws with two lookups a second, lookups were 40 to 48% of all bytes that owners sent, about 60% of them timed out, and the four narrow lines stayed over 80% full.

**What to try next.** Spend less on dead addresses. A denial takes several replicas' answers within one lookup, which one request a second cannot bring, so probably they are never known to be dead. Denials could be kept from one lookup to the next.
A relay that sheds load says so in its answer to a build, so a tunnel that is accepted all the same could start at the reservation. Neither was tried.

## The fourth attempt is merged

**What was checked,** with no test's limit, timing, workload or seed changed.

| | result |
| --- | --- |
| all tests of `core` and `lab` | pass |
| `sim --explore --seed 112000000 --seeds 300` | none failed; no restart took over 20 s |
| the same with `--unlisted` | none failed; one seed had a restart of over 20 s, and none of over 25 |
| `verify/promises/router/record surge`, on real processes | kept; the slowest of 16 restarts took 11.6 s |

The tests were run again together with [the new order of a peer's streams](new-streams-starve-older.md), and pass. The searches and real processes were not.

**The first 24 draws were lucky.** The new order seemed to raise the misses from 4 to 10, and was wrongly blamed, until 24 more showed the reverse. So 24 draws can show only a large gain.

| misses in the test's plan | `warmup_s` 50 to 73 | 74 to 97 | median of all, s | the three slowest, s |
| --- | --- | --- | --- | --- |
| pacing alone | 4 | 9 | 37 | 83, 87, 103 |
| with the new order | 10 | 2 | 35 | 63, 96, never |

**A flaw in it,** found by its second reader, by reading. An END does not wait for room, but was charged to the tunnel's pace. So 300 streams that ended together would stop a tunnel for about a minute, even after the overload.
`SlowStart` had the same flaw, at a third of the size. Both now wait 8 s at most. Two cases of `SlowStartTest` fail without that. The first search above ran before this change.

**Cost.** The restarts of `1420` are about 8 s slower, and [those of starved routers](many-destinations-restart.md#with-pacing-under-overload) a second or so.
An overloaded destination makes as little as one request a second for all of its lookups, so more of them time out. A tunnel that waits for its pace is not tested by a loop meanwhile.
Hostile hops in both directions can now slow short messages [with a smaller lie than before](false-queues-slow-a-destination.md).
An honest surge can too, and [make them fail](one-lookup-paces-a-surge.md), once one lookup has timed out.

**The test** had nine draws, which would now all pass by chance after about one change to the router in thirteen. It has sixty, which begin with the same nine, and the same limit.

**The misses that are left.** Five were traced at the sender: two with pacing alone, and three with the first two sketches below.

- **The restarted peer's lookup waits its turn for up to 8.5 s**, and gets one request before it times out. About half of all requests are for dead addresses.
- **Each new stream tries a lease that another has found dead.** In one draw, six session inits went to it, at about 3 s of a tunnel's pace each, though the lease set had another.
- **The restarted destination has one lease, and changes it every 6 to 18 s.** A sender needs about as long to look it up and send. In one draw it was too late for three lease sets in a row.
- In another, five first messages to a lease that stayed good got no answer. Where they or their answers were lost was not traced.

| sketch | draws | miss | median, s | slowest, s |
| --- | --- | --- | --- | --- |
| pacing alone | 24 | 4 | 35 | 49 |
| lookups with more callers go sooner, and a peer's streams share which leases are dead | 20 | 5 | 35 | 59 |
| and an overloaded destination keeps its inbound tunnels, whatever their queues | 24 | 4 | 35 | 78 |

Neither made a clear difference, so neither was kept. The guess is that each removes one way to lose the time, while every step still crosses the same four full lines. The draws of over 80 s were not traced.

## Attacked

By a tester who wrote none of it, together with the new order of a peer's streams. These are real processes, one run each, with one line added that logs an overload. Routers with applications were restarted in all but `crowd`.

| | with pacing | 1e7b7c09 |
| --- | --- | --- |
| three clients on lines of 256 to 2,000 kbit/s, one with 5% loss; messages of up to 1 MiB | kept; slowest restart 14 s; 45 of 431 lookups timed out | R13 and R46 broke; 11 s; 14 of 430 |
| eight of twelve routers on 1 Mbit/s, with visitors | R53 broke; 13 s | kept; 13 s |
| `record narrow`, `record crowd` | kept | not run |
| four of fourteen routers invent queues | [short messages fail](false-queues-slow-a-destination.md) | they fail only for a larger lie |

Without liars, each run logged an overload three times at most. R53 counted two visits whose host was killed before its site had recorded them, about a minute before the first overload.
The lookups that timed out were not traced. Hundreds of lookups at once were only read about: each waits at most its 9 s for a turn, and then fails explicitly.

**The tests.** With the pacer, its growth, either bound of 8 s, the urgent class, the order of lookups or the detector's conditions removed, a test failed for each.
But the detector could be cut off from tunnels and lookups, which turns the whole cure off, and the four classes that test its parts still passed. Two cases of `ReportedQueuesTest` now fail then. One of them also fails if lookups take no turns, and the other if their rate never grows.

**The second reading of `OverloadedRestartTest`.** It is as strict: the plan and the assertion are the same, and the sixty draws include the nine. Its first draw missed, after 45.6 s, which ended the test in 9 s.
At one miss in four it takes four draws on average, more than twenty after one change in 300, and passes by chance after one in thirty million. As an expected failure, it would not notice if restarts became slow again.

## The fifth attempt

All simulated, on [the one controller](../decisions/one-controller.md). Every datagram that an owner sent was counted, from 12 to 42 s after the restart. The thirteen routers sent 70 cells a second, and 49 arrived.
A quarter were lookups, a tenth were requests for lists of relays, and all but one new stream in fifty had started in a turn that is meant for a retried peer: in a surge, every popular peer looks like one.

**The cause.** Each lane of a tunnel could always send the whole reservation, and a session init of three datagrams counted as one. With ACKs and publications on top, the least that senders could be held to was more than the relays carried,
so the queues never drained, whatever was reported. And a relay that sheds load was left out of the judgement of congestion, on the assumption that there is room elsewhere. Here four of eight shed, so senders went on hedging, and gave each new tunnel a full window.

**The cure** makes the least rates fit, and then lets the one stream that promise 4 is about pass the others. Each row adds to the one above. The draws vary by about 6 s, so only large differences mean anything.

| | draws | median, s | slowest, s | miss |
| --- | --- | --- | --- | --- |
| the controller as it was | 30 | 33 | 62 | 4 |
| stricter admission | 36 | 35 | 68 | 8 |
| a turn's lookups and first message pass the windows; shedding relays count; no lists of relays are fetched among queues | 24 | 29 | 58 | 3 |
| **least rates of a quarter**, and lookups give way to conversations | 20 | 27 | 40 | 0 |
| a lane for restarts in place of passing the windows, and no hedged copy | 20 | 31 | 36 | 0 |
| a session init counts with all its bytes; first answers go on two routes; shedding relays count only while builds are refused | 24 | 26 | 50 | 1 |
| **a turn's lookup asks one floodfill at a time, and not two** | 60 | 24 | 34 | 0 |
| the same, after other changes to the router had shuffled the draws | 60 | 20 | 48 | 1 |
| every stream to a retried peer is urgent, and not only one that had a turn. In the miss, an earlier probe starved in the ordinary window, and its presence put off the turns | 60 | 23 | 36 | 0 |

| what was tried and dropped | draws | median, s | slowest, s | miss |
| --- | --- | --- | --- | --- |
| low least rates alone, on the second row: the probe then waits as long as all others | 30 | 35 | 70 | 7 |
| the fifth row, with shedding relays left out again | 24 | 35 | 54 | 2 |
| the fifth row, without a burst of four reserved cells at relays, and without keeping inbound tunnels among queues. Both had been in rows three to five, and **were dropped** | 20 | 28 | 38 | 0 |
| a turn's stream looks up at its first timeout | 24 | 32 | 47 | 2 |
| turns only as often as the rate can carry all of them, up to 24 s apart | 24 | 32 | 61 | 8 |

**Wrong guesses.** That turns had to become rarer: the load hardly fell, and the prober lost its second and third tries. That more lookups would find the peer sooner: each answer is two or three cells on a tunnel that is already full.
That dead addresses were the waste, so that denials should be kept between lookups: lookups without a turn were a tenth of all requests by then, so it was not built.

**It is a margin, and not a bound.** The sum of timers still bounds no queue.
