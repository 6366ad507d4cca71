# A full address's callers share their turns

2027-01-10. Each simulated figure is of one run.

**The problem.** [Grants](granting-turns-to-a-crowd.md) cured a squeezed hot address in simulation, but on real processes 2,519 and 4,033 of 247,825 messages still timed out. And they had narrowed promise 5: an owner could waive its gateways' reservations.

## Why the real address differed

Counters were put into the real routers, and printed each second.

1. **Grants hardly began.** They needed a thread that was 90% busy. The real one reported 73 to 86% with queues of 0.6 to 2 s, since its guards' credit, 0.3 s of its work, was less than a far guard's round trips.
2. **So senders guessed.** They shrank their windows for each lease. Long messages crawled, and held 4 to 7 MB of reassembly memory. The address then read and refused 1,500 to 2,100 fragments a second, for a minute.
3. **Their backlog came all at once.** Ten seconds after the last report the windows stopped counting, and 40,000 waiting messages were accepted in six seconds.
4. **[A long turn made links see queues that were not there](../bugs/long-turn-invents-a-queue.md).**

The simulator was not made to show the first or the last. `GrantsTest` and `RouterLoopTest` do.

## The decision

[The protocol](../../docs/protocol/streams.md#a-full-thread) has the numbers.

- The median queue of the inbound tunnels drives the grants, from half of the thread on. Credit allows for each guard's round trip.
- All of a destination's streams to a peer that is behind share turns, which only its answers return. A conversation's window does not shrink for such a peer.
- Nothing is repeated while the peer itself says that it is behind, in an ACK or in its lease set. A relay's word alone delays a retry by 5 s at most.
- The waiver is now only a notice. **A gateway accepts all that is within its reservation**, and the checker of cells counts any refusal within it, so promise 5 has its old meaning again.

## What was measured

Real: `bench` with 32 routers on eight cores, and 2,000 messages a second to one address, whose process gets half of what it needs from 40 to 70 s. The runs were not taken in turn, and had the counters in them.

| | timed out | tunnels lost | refused or ended | offered 40 to 60 s afterwards: failed or over 5 s |
| --- | --- | --- | --- | --- |
| before | 2,519; 4,033 | 5; 0 | 15,446; 22,410 | 72%; 84% |
| turns | 0; 56; 87 | 0 | 22,901; 16,736; 15,866 | 4.2%; 0%; 0.1% |
| and the loop's clock | 0; 0; 3; 0 | 0 | 22,975 to 25,930 | 0% in all four |
| the same at 51c9d442, with no counters, on the new seeds 701 to 703 | 0; 0; 0 | 0 | 35,681; 26,367; 23,960 | 0% in all three |

That commit also has that day's changes to lookups. It weathered the storm of 1,000 real routers, on seed 9861: nothing failed, the worst ten seconds had a p99 of 2.4 s, and the slowest restart took 8.2 s.
`everyday` and `outage`, with 130 routers for 150 s on seeds 61 and 62, gave the same waits and packets with turns as without. They have no crowd.

Simulated: `starved/hot-overload`. Goodput is from 30 to 60 s after the onset.

| offered, over capacity | seed | goodput over capacity | timed out | tunnels lost | with the waiver |
| --- | --- | --- | --- | --- | --- |
| 1 | 31 | 96% | 0 | 0 | not run |
| 2 | 31 | 90% | 0 | 0 | 96%; 1; 0 |
| 5 | 21 | **54%** | 121 | 0 | 79%; 482; 0 |
| 10 | 32 | 18% | 3,037 | **4** | 21%; 4,333; 0 |

At ten times the checker still finds promise 5 broken, by messages that time out with no fault.

## What it costs

- **Goodput at five times, and tunnels at ten.** Under a waiver a gateway dropped stale copies for nothing. Now the slow thread must read them all.
- More messages are refused in a squeeze: 9 to 15%, where 6 to 9% were. That is what leaves the address calm 20 s afterwards.
- At an address whose crowd takes three quarters of its thread, nothing is hedged, and a datagram that is lost silently is repeated after 5 s, not about one.
- A hot tunnel's gateway may borrow three times the memory for a crowd.

## Wrong guesses, and what lost

- **Taking turns after any "owner behind".** A gateway's queue of 175 ms then held a destination to one stream in a round trip. With pauses that began before there was a queue, 14% of messages were slow or refused in the calm before the squeeze. Turns now need a stated wait of 0.7 s, and pauses a queue.
- **The mean of the queues,** with no grant from 300 ms. A few slow tunnels held all back while the thread was 57% busy, and grants swung between 10 and 1,500 a second. At its capacity the address confirmed 76%. With the median and a gentler slope it confirmed 87%.
- **A gateway's NACK would come in time.** The path holds over a second of cells before a gateway has a queue, so 1,900 datagrams a second timed out first, and half of all that the thread then read were copies. "Crowded" in ACKs took five times the capacity from 32% to 54%, and once the capacity from 87% to 96%.
- **Two windows at a gateway** lost 15 tunnels at five times the capacity, and 27 at ten.
- **Links' repeats were what a thread that falls behind at once reads.** They were under a sixth. Most were relays' reports of their queues, up to 350 a second, and links' acks and probes. Reports are now rarer, but ten seconds are still lost at ten times.

## What is left

- At ten times, about 7,000 messages are accepted before any word reaches their senders, which is 35 s of the thread at best.
- At five times, the thread sends three datagrams for each message that it confirms. Why was not traced. Thousands of streams end in that time.
- Hedged copies and repeats after "busy" still take nothing from the retry budget. Waiting for a turn is a second wait beside admission's, with the same 30 s. No rule that refuses has a counter.
