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
A site's sockets follow the same rule.

### An honest crowd outbid itself

The sale's notices go out twice as fast as places are sold, so the price rises for as long as over half are paid. That is what defeats a flood, but it treats a crowd alike:
one newcomer who keeps asking makes the holders raise the price until they cannot pay it themselves. In `SoldOutTest`, with about 17,000 honest holders, 20 newcomers ended 20 streams.

| option | verdict |
| --- | --- |
| Refuse everyone at the limit | Whoever fills the table once keeps it for nothing. `PlaceRenewalTest` forbids it |
| End only the streams of a peer that has many, and else refuse | The same, since addresses are free |
| Never sell the oldest seven eighths, as Bitcoin keeps its oldest peers | A slow flood gets those too, and then pays an eighth as much. Nobody is refused sooner |
| A ceiling of 18 bits for every renewal | At an address with 4,000 places, 13 cores would keep all newcomers out |
| **A ceiling at which all renewals together cost 2²⁹ to 2³⁰ hashes a second** | Chosen |

That sum is about what outbidding every newcomer cost at `179b17f6`, whose addresses had 4,000 places. There the ceiling is 23 bits, and nothing changes. With 120,000 places it is 18, which takes a holder 0.6 s of its ten.
While holders pay the ceiling, a newcomer is refused as soon as its own stamp arrives. The same test now ends no stream. With stamps that took their mean time, 279 of 300 newcomers in a minute had been refused by its end, about 3 s after asking at 20 bits, and one got the last place.

**The price.** Keeping newcomers out of an address with 120,000 places cost a flood 30 times as much without the ceiling. No design avoids that trade: a flood that must pay more for each place than an honest holder can also ends that holder's stream.

**So "refused at once, and nothing is ended" holds only for a crowd that renews, at an address with some 60,000 places or more.** A fresh address still ends a stream that has not been used for ten minutes, one whose peer cannot pay for all that it holds,
and one of a peer with over a sixteenth of the places. Those are what one who fills the table looks like. The first newcomers of a sale also wait until the price has risen, about ten seconds. None of this was run on real processes.

### A mistake

The first version refused peers that have many at a small destination too, when larger ones had filled the pool, and the larger never gave way. `IdleStreamsTest` caught that.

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
A stream that has carried messages both ways keeps about 3.8 kB, with the socket's state.

## On a machine of 1 GB

It has a heap of 768 MiB, in which the plan gave a destination 25,000 streams, although 100,000 fit. They need 393 MiB of places, and all other bounds together take 355 of the 614 that may be live.

| option | by arithmetic |
| --- | --- |
| Give one destination all that the other bounds leave | 77,000 |
| That, with 85% of the machine for the heap | 98,000, and nothing for transfers or the system |
| Halve a stream | A histogram shows about a hundred objects, of which byte arrays and object arrays have 14% each, and no other class over 6%. It would be a rewrite |
| One large part, and two small ones, for a hidden router's three addresses | 63,000, and a part's size would tell which address was opened first |
| **Lend streams the heap that is empty, and end them when it is wanted** | Chosen: 117,000 |

The daemon reports the live heap after each full collection, and forces one when under a tenth is free. Above four fifths, the loan shrinks by the excess. So a second kind of flood can end a crowd's borrowed streams, where before they were never let in.
With `-XX:MaxRAM=1g` for every router of a testnet, 100,000 streams opened and answered, and none was ended, in 588 MiB resident.

Giving back was run once, with a heap of 480 MB and 45,000 streams, while an agent in the router took 240 MB in about 7 s. The router ended 9,600 streams, went on serving, and settled with 81% of its old generation live.
**But most of those peers were not told**, probably since so many ended streams cannot linger until their ENDs have left. Their next message failed with `timeout` after 52 s.

**A router that hides its addresses gains nothing, and that is the default.** A loan is shared, so filling one address would show at the next, which is what [the fixed parts](../bugs/visitors-share-memory.md) prevent. Three parts of 393 MiB do not fit.
On 1 GB such a router has 13,000 streams for each of three addresses, or 55,000 with `--max-addresses 1`. It has 100,000 on 4 GB, or with `--max-addresses 0` or `--public-location`.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
