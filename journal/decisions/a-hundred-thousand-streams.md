# A hundred thousand streams to one address

2027-01-08. Real processes are a testnet of 12 to 16 on three or four cores; one run for each figure unless it says otherwise.

**The problem.** After [the heap grew for crowds](room-for-crowds.md), an address held 27,000 to 55,000 streams, and a site 4,096 connections. A chat room or a live desk needs 100,000.
Memory was one obstacle. Reading the code found four more:

- Every change of a tunnel, its stalls included, visited every stream.
- A crowded destination sorted all its streams twice a second, and a full site all its connections for each 256th of them.
- Past 1,024 streams, each new one was probed after 20 s, and ended if that went unanswered for 20 s.
- At the limit, a newcomer always got in, by paying and ending someone else's stream, or its own. Nobody was told "full" in under 9 s.

## The heap

| option | verdict |
| --- | --- |
| Three quarters of any machine | Rejected on paper. A stranger could make a router on a large machine keep tens of gigabytes before it asked for work, and one full collection would outlast its links |
| A larger heap only for routers that serve, by starting again as `FastRelay` does | Rejected. An application opens its address through the socket, long after the start |
| Let one destination take all of a shared pool | Rejected. Filling one would show at the others |
| **Up to 3 GiB, or three quarters of a smaller machine or cgroup** | Chosen. It is the least that gives each of an unlisted router's three addresses 100,000 |

All above 1,120 MiB is for streams and sockets, so no other flood makes a router larger than before. A router that only relays has neither, and divides that part as it does a larger `-Xmx`.
The heap is only reserved, so an idle router pays nothing.

## Places are counted

Most rules in `core.stream.memory` existed because a stream's weight was both what was sold and what was bounded. So growth had to be *granted*, *overdrawn*, *paid for* and *forgiven*, and other destinations' overdrafts left out of a sum.
Now the two are apart. Admission and sales count places of 3,600 bytes. Weight matters only to the bound, and whatever a stream has beyond its place is lent.
That deletes overdrafts, paid growth, notices for growth, and the attacks on them that three earlier bugs were about.

The entry before this one proposed to go further, and charge all routes to the memory for messages. On paper that loses: a short message would hold 2 kB and not 360 bytes, so a room could have 4,000 answers under way and not 23,000.

**Cost.** A flood of streams that send nothing fills a table with 28% fewer of them. A stream that keeps more than its place while the table is full now forgets its routes, where it could once pay to keep them.

**The order of losing** was the peer's total times the idle time, by a sort. `WeightedLru` keeps a queue for each power of two of the first, and compares their heads.
Two cheaper orders lost on paper. Plain LRU lets one busy peer push out everybody else. Ranking a sample under a clock's hand fails because neighbours in the table were opened together, so a sample may be all honest.

## At the limit

"Refuse newcomers when full" and "squatters must not keep newcomers out" conflict, and the second has tests and a history. They are told apart by what the newcomer's address holds already.
From 7/8 of the places, a peer with over a 256th of them is refused in one round trip, and nothing is ended. Anyone else gets in for nothing until 15/16, and after that by the sale, as before.
So a crowd of different addresses at the very limit still ends the streams of those who do not pay. That is meant: it cannot be told from a flood. A site's sockets follow the same rule.

The first version refused such peers at a small destination too, when larger ones had filled the pool, and the larger never gave way. `IdleStreamsTest` caught that.

## Idle streams are parked

An idle stream cares about one change only: that a tunnel through which its peer answers has gone. `OpenStreams` files idle streams under those tunnels. A responder's peer can do with any one of them, so it is filed under the one that should last longest.
When a tunnel goes, its streams are told one by one, within 20 s. Up to 256 streams nothing is parked, so a small destination does exactly what it did.

What remains is each stream's own keepalive, every three to four minutes, and new leases when a tunnel is renewed. By arithmetic that is about 700 exchanges a second for 100,000 streams.
Three things still visit all streams, and none is periodic: a jump of the clock, a peer's restart, and the destination's end.

`LongIdleStreamsTest` keeps 800 streams from an unpublished client to a hidden server for an hour of virtual time, on whole routers. Every three minutes one or all gateways of one end are cut off for two. No message failed, in either direction.
`sim scenarios/room.json --routers 100 --set destinations_per_router=2 --crypto stand-in`, a twentieth of its size, failed none of 32,674 unexcused messages.

The first version parked a stream after 20 idle seconds, and told 4,000 a second. On full cores that collapsed: a sender that lost a tunnel sent new leases on 15,000 streams at once, and a round of messages fell to 260 a second.
With 5 s, the slower pace and [a cheaper choice of routes](one-address-under-load.md), the same rounds ran at 1,500 to 1,900.

## On real processes

| | |
| --- | --- |
| `lab busy streams --streams 100000`, three runs, and six on 32 cores | all opened and all answered, in 609 to 779 MiB resident |
| `serve`, with 20,000 descriptors, and 18,000 connections through two SOCKS proxies | 16,604 opened, and answered again later. The rest were refused within 0.6 s. 194 MiB resident |
| 26,000 streams from two senders, with `-XX:MaxRAM=1g` in place of a small cgroup | 25,011 opened and answered. The rest got `peer_full` within 0.8 s, and none was ended |
| a router just after a testnet has formed | 38 MB of PSS |

**What is left.** A full collection of 100,000 streams stopped the router for up to 2.6 s, on full cores. There are about five while the heap grows, and then one whenever it has grown by a quarter, or once an hour. Young ones take up to 0.1 s.
A stream that has carried messages both ways keeps about 3.8 kB, with the socket's state. A machine or cgroup of 1 GB gives a heap of 768 MiB, and so 25,000 streams in a shared pool. By arithmetic it gives 13,000 for each of three addresses, or 55,000 with `--max-addresses 1`:
100,000 fit in 1 GB of memory, but the router allows them only on a machine of about 2.5 GB, or 4 GB with three addresses, since all its bounds must fit together.
