# A full address closes until it has read its backlog

2027-01-10. All figures are simulated, each from one run, unless they are marked real.

**The problem.** [Grants](granting-turns-to-a-crowd.md) and [shared turns](callers-share-their-turns.md) had two faults.
An address whose thread became five or ten times too slow [timed out thousands of messages](../bugs/hot-addresses-fall-behind.md). And on crowded machines, addresses [refused most of their load with a fifth of a core](../bugs/busy-machine-makes-an-address-refuse.md).

```sh
./hollowmere sim scenarios/starved/hot-overload.json --crypto stand-in --seed 21 --set events.1.factor=8.25    # 1.65 is its capacity
```

## Where the thread's time went

Counters were put into the simulated routers, by type of frame and by the cause of each retransmission. At ten times, the thread has about 550 packets a second, in and out together.

1. **It was a floodfill.** Among 120 routers it had been promoted, and so got a thirteenth of its own callers' lookups. One costs nine packets. At five times its capacity it sent 400 parts of lease sets a second, and read 30 of its own cells.
2. **It took on new work while its backlog aged.** The least grants and the least share were a third of what it could do.
3. **It read repeats.** Every change of the share is a new lease set, and that made each stream that had timed out once send everything again. All the others did so after 28 s.
4. **It served streams that had gone.** A newcomer whose session init was in the backlog read the lowered share, and failed after 9 s with an unknown outcome. That was 900 to 1,600 messages a run.
5. **Callers heard late.** Gateways have a queue only after 2 s, and the share fell to its least only after 4 s.

## The decision

[The protocol](../../docs/protocol/streams.md#a-full-thread) has the numbers.

- **Only a full thread has a queue.** That is 95%, where it was half.
- **A share of 0 says "closed".** From a queue of 3 s the address grants nothing, and its callers send nothing: no newcomer, no repeat and no free turn. It is the address's own signed word, and reading it costs the address nothing.
- A newcomer that is already in the backlog waits for its answer.
- A caller whose crowded peer is a quarter of a round trip late accepts no more until it answers.
- The address estimates its queue from how much fewer its cells have become, a second before any hop reports it. The tunnel with the longest queue gets the most credit.
- Its router does no floodfill's work meanwhile, and says so once to each endpoint.

## What each step gained

Goodput is over capacity, from 30 to 60 s after the onset. About 145,000 messages are offered. Each row includes those above it.

| | five times, seed 21: goodput; timed out; tunnels lost | ten times, seed 32 |
| --- | --- | --- |
| d85ab1c3 | 5%; 4,466; 2 | 17%; 4,197; 15 |
| the floodfill says "busy" to each request | 14%; 1,396; 4 | 17%; 4,275; 2 |
| closed, no repeats for a new lease set, and credit of at least 16 | 60%; 5; 0 | 25%; 1,832; 0 |
| endpoints leave the floodfill alone, late answers hold callers back, and queued newcomers wait | 88%; 5; 0 | 28%; 1,148; 0 |
| the earlier estimate, only a full thread, and a mean without the worst eighth | 77%; 118; 5 | 42%; 325; 0 |
| longest queue first, and no verdict on a loop behind the backlog | 96%; 3; 0 | not run |
| a gateway's stated wait no longer delays a repeat | 97%; 0; 0 | not run |

Changes that share a row were not measured by themselves. With a hot router that is no floodfill and nothing else changed, the runs gave 43%; 149; 2 and 29%; 2,065; 8.

These are all the runs of the last code. The marked seeds had been looked at before its last change, and the others were new. The checker found promise 5 kept in each, and no tunnel was lost.

| offered, over capacity | seeds | goodput over capacity | timed out |
| --- | --- | --- | --- |
| 1 | 843 (marked); 854 | 95%; 88% | 0; 0 |
| 2 | 851; 857 | 105%; 101% | 0; 0 |
| 5 | 852; 856 | 85%; 95% | **133**; 0 |
| 10 | 841 (marked); 853; 855 | **59%; 50%; 33%** | 0; **221; 449** |

Messages that have waited share packets, which is how goodput passes 100%.

Real: in [a rehearsal with 6,400 routers](../measurements/rehearsal-with-hot-addresses.md), five addresses each took 2,000 messages a second, and none failed before the first fault. That run had other changes too, and quieter machines.
The real squeeze of [the last decision](callers-share-their-turns.md) needs eight quiet cores, and was not run again at its full load. With 1,200 messages a second on five cores, at 9711b705 and on seed 812, none of 150,401 timed out, no tunnel was lost, and 9% were refused. It was calm 20 s afterwards.
An earlier try, at the full load on those cores and without the last change, had the whole machine short of CPU from the start: 451 timed out, and 24 tunnels were lost. The old code was not run so.

## Wrong guesses, and what lost

- **One retry budget for a peer** was expected to be the cure. But the budget is a destination's, and a crowd is 2,400 destinations with one or two messages each, so none spends its 20 retries. No first contact was hedged in these runs.
  Hedged copies still take nothing from that budget.
- **A "busy" for each request** left the floodfill three packets to pay for each. A stated wait in it came too late: the socket held 5.5 s, and an endpoint forgets a post after 5.
- **Stepping down as a floodfill** would end its lookups for good. But it would show in everybody's table which router hosts the address. It was not built.
- **The lag as the queue.** It says how long the socket has not been empty, which for a full thread that keeps up is for ever. At its capacity the address stopped its grants every five to ten seconds, and refused 9% of its messages. It now refuses none (seed 843).
- **Leaving out the worst tunnels** keeps a few slow relays from closing the address, but then new work passed their backlog. That is the fifth row, and the sixth mends it.
- **Keeping a refused stream's END from the address** (2d86b766) saved it 300 datagrams a second for 12 s. But it then granted turns to streams that had gone, and at ten times confirmed 54% in place of 64%. Keeping it only while the address is closed [did gain](../bugs/hot-addresses-fall-behind.md), later.
- **Keeping small tunnels while the thread is full.** Seed 852's address had mostly small tunnels, and retired 13 at once when it got large ones. Keeping them timed out 284 messages in place of 133.

## What it costs

- A flood that behaves as a crowd can close an address for 45 s at a time. Before, it could bar 97% of newcomers.
- A datagram that is lost silently is not repeated while its peer is closed.
- Whoever can fill an address can tell a floodfill that hosts it from the others. [The threat model](../../docs/threats/traffic.md) says so.
- Callers take turns only once the thread is full, so a queue that relays cause is left to their windows again.

## What is left

- **At ten times, goodput misses 80%, and up to 0.3% of the messages time out.** For the first 12 to 18 s the thread reads mostly pings, repeats and probes from the neighbours whose tunnels it relays. Then 5,000 streams give up together, and their ENDs take nearly half of its cells for 12 s. After that it confirmed about 90%, in the runs that had caught up.
- An address that has only small tunnels times some messages out at five times too. Its gateways refuse over 500 datagrams a second for a minute.
- At twenty times, what is accepted before any word can come is more than 45 s of the thread.
- Waiting for a turn is still a second wait beside admission's, and no rule that refuses has a counter.
