# The job, the target and the first choices

*Begun on 2027-01-04, at `df40aac`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The job.** An application sends a message to a cryptographic address, and learns that the destination's application has it.
**The number** is the p99 of that wait under churn, first contacts included, and a failure counts as for ever. Propagation alone
puts it at 1,560 ms on `scenarios/everyday.json`; i2pd and Tor take about 11 s on such a network.

**The target** is 40,000 routers, 150,000 destinations, 2 million messages a minute and 15% turnover an hour, at 100 packets a
second and 20 ms of CPU a second for each router. That is under one message a second each, so the hard parts are tails, upkeep
and hot spots. [Five promises](../../docs/promises.md) outrank the number. The first commit that did the job is
[`first-working`](../measurements/first-working.md), `e2258d3`.

A tenth of messages are first contacts, so the p99 of all is about the p90 of those. Most of the design follows from that:

| choice | why | entry |
| --- | --- | --- |
| each link repairs its own losses | a first contact crosses 22 links with several cells, so one in five loses a packet | [trade-offs](../measurements/trade-offs.md) |
| a new link's first packet carries data | the link from an endpoint to a gateway is nearly always new | [early frames](link-early-frames.md) |
| every router knows every floodfill | a lookup is one round trip | [the table](netdb-table.md) |
| the quickest of a destination's tunnels goes first | hops are still drawn at random; this is what takes the p99 below the floor | [trade-offs](../measurements/trade-offs.md) |
| a record proves its own freshness | no quorum to wait for, and any cache is safe | [stale leases](stale-leases.md) |
| a build needs no other tunnel, and is always answered | nothing feeds a storm | [rebuild storms](rebuild-storms.md) |
| one sans-IO core | the simulator runs the code that ships | [the simulator](sim-windows.md) |

The first simulated run of the assembled router (100 routers, 60 s, `6c82d2f`) had a p99 of 1,346 ms and no failure. That was
more luck than it looked. Its tunnels' delay was 0.85 of a random choice's, and nobody had chosen by latency: in a network that
starts all at once, the nearest relays register first, and guards were drawn from the first few heard of. Floodfills now wait 6 s
before they list any. At 4,000 routers the ratio went from 0.92 to 0.97, and the p50 from 618 to 682 ms (the runs also differed in
their hot destinations). The first run of `overload` confirmed 94,800 of 2.3 million messages and never recovered; see
[overload](overload.md).

## Where the starting design was changed

- **Links are dialled anonymously** (Noise NK, not IK). No neighbour needs to know who dialled it, so a guard holds no router identity
  to link with anything, and there is no simultaneous open to resolve.
- **Renewals are not fanned out by the endpoint** but sealed to each floodfill, four to a cell. It costs the same three links, and the
  endpoint sees no blinded key.
- **There are no congestion marks on cells.** Credit, a gateway's *busy* and a relay's *crowded* notice do that work; a mark that
  survived a hop would be a tag.
- **Floodfills give no referrals.** Tables are mended ahead of need instead.
