# Hostile neighbours, and a relay that took a jam for idleness

2027-01-05

Everything here is simulated or in virtual time, except where it says real processes.

## A link that closed twice

A review stopped a real router with 97 KB ([S1](../reviews/internal-reviews.md#the-router-under-attack)). The fuzzer had missed it, since its target wrote raw bytes, 32 packets at most, and the
attack needs 32 moves in a row, each with a token that the victim has just drawn. The new target, `link-sequences`, writes only well-formed packets, reads the victim's tokens and
numbers, and can repeat its last few steps. It also checks more than the absence of a crash: each link closes once, nothing is left in the table, and an honest link still works.

`verify/fuzz/run 100000000 link-sequences`:

| the router | repeats are drawn | result |
| --- | --- | --- |
| without the cure | from 0 to 69 | nothing in 337,000 inputs |
| without the cure | half of the time near the limit on retries | both processes found it, after 140,000 and 199,000 more |
| with it | the same | nothing in 1,167,000 inputs |

So coverage alone does not lead a fuzzer to a counter's limit, and this target knows only one limit. The fuzzer had also been running without assertions; they are on now.
On 12 real processes, the review's attack ran for 2,000 rounds and its victim stayed ready.

Reading for the same class found two frames that a hop passed on without credit or limit: notices, and keepalives of 1,131 bytes. An owner whose far hop was its own
got all 4,000 notices and 49 of 50 keepalives through an honest relay. Both now draw on a token bucket for each tunnel.

## Promise 5

A full relay asked each tunnel that had carried nothing lately for a keepalive, and ended it if none came in 10 s, with whatever cells it held. There were two faults: a tunnel with
waiting cells is not idle, and the keepalive waited in the very queues that had stopped the tunnel. Now such a tunnel is left alone, and request and answer are signals.

The fault search had never shown it, because its relays never ran out of room. One seed in twenty now has lines of 200 to 2,000 kbit/s, narrows some to between 50 and 200, and adds a long surge and a flood of
builds. With that kind of plan forced on seeds 5000000 to 5000029 (`./hollowmere sim --explore`, about 8 core-seconds each):

| | seeds that broke promise 5 | tunnels taken back |
| --- | --- | --- |
| before | 1 | 1,207 |
| after | 0 | 987 |

One in thirty is a weak net, so `JammedTunnelTest` builds the case by hand. We had expected take-backs to stop, since every owner here answers. Most of the 987 were never heard of again, or only by a late `CLOSE`.
But 72 keepalives and 77 cells did arrive after their tunnel had been ended, some over a minute later. A relay cannot tell such an owner from one that holds a reservation for nothing,
and the owner is told, so [the promise](../../docs/promises.md) states it. Two further options were not built. Carrying an ended tunnel's last cells would break the bound on memory. Taking back only as many
tunnels as are needed would make a live one less likely to be chosen, but not safe.

The cure has a price: a squatter whose own next hop keeps a few small cells waiting needs no keepalives, and so pays as little as a sixth as much (arithmetic).

## Guards of a client

A flood at a source's leases raised its demand for tunnels, and so its guards. Limiting its tunnels would not have been enough, since a larger class of tunnel also passes over narrow guards, and a flooded guard that refuses
a build is passed over too. So on a client-only router the first four live guards keep their places, and a fifth is used only while none of them can be. The cost is that a source whose four guards are all narrow gets only small
tunnels, which borrow; that was not measured.

## Naming a NACK's target

The lease id was public, so a stranger could borrow it. The name is now a hash of the lease id and the whole contact. A cheaper mix would not do, as the attacker chooses 64 free bits. The 0-RTT key is covered too,
since an invalid one makes a dial fail at the true address. A lease with id 0 is not sent to: it would have become a request to a floodfill, and its NACK would have counted against that floodfill.
