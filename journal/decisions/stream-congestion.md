# Transfers, busy gateways and overload

*Begun on 2027-01-04, at `986debe`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

*What this page says of tunnels and streams has been [replaced](congestion-control.md).*

Everything here is simulated, with one seed.

**Transfers.** A window for each route steers toward 120 ms of queue. In `LoadTest` (1 MiB messages for 62 s, start included, at a
round trip of 950 ms) a transfer gets 92% of an uplink of 400 or 800 parcels a second, and 83% of two gateways of 200 each. A chat on the
same destination has a p90 of 1,046 to 1,244 ms, against 950 alone. That network is idealised: it has no links and no credits.

`TransferTest` has whole routers, and a line of 2,000 kbit/s that carries about 1,200 of payload. A message that takes 180 ms alone has a p90
of 180 ms from another destination, and 465 from the same one. The test fails if no cell goes first on the line (400 ms, from another
destination), and if the window and the tunnel allow seconds of queue (2,735 ms, from the same).

**Many streams, one busy lease.** Also `LoadTest`: 20 streams offer 50 messages a second to two gateways that take 3 each and buffer one.

| design | share of capacity | delivered, of accepted |
| --- | --- | --- |
| each stream backs off by itself | 0 | 0 of 982 |
| + an opening's parcels take turns at being first | 0.32 | 249 of 2,957 |
| + little is accepted while congested | 0.77 | 663 of 719 |
| + all streams rest alike, old messages less | 0.79 | 632 of 648 |
| instead, one pace for each lease, shared by all streams | 0.52 | 383 of 777 |
| + being paced counts as congestion, and half an opening is kept while more comes | 0.89 | 723 of 723 |

The first row is a burst whose tail is always dropped, so that no opening was ever whole. The fifth is a trap: pacing stopped the
bounces, so the destination thought all was well and accepted minutes of work. The last row was luck: after an unrelated change, 15 of 16 seeds
lost first contacts, whose bursts no pace could help. Sending an opening part by part left 5 of 16, and resting between the parts
none, with 0.97 to 0.99 of capacity and a longest wait of 22 s. That is what is kept.

**Overload of the whole network.** `overload` on 50 routers, cut to 40 s of warm-up and 220 s of traffic, with only its tenfold surge,
from 40 to 160 s. Before the surge, about 525 messages are confirmed in 20 s.

| admission | confirmed in successive 20 s of the surge |
| --- | --- |
| by the backlog at our own tunnels only | 520, 372, 256 (stopped there) |
| + new streams spaced out while round trips exceed 2 s | 594, 960, 1,303, 1,534, 1,469, 1,509 |
| + rationing by the tunnels, when relays say that they are crowded | 981, 1,792, 2,019, 2,128, 2,147, 1,984 |
| that rationing without the spacing (**kept**) | 935, 1,571, 1,760, 2,110, 2,120, 1,839 |

The wrong guess was that overload would show at our own tunnels. It sits in other relays' queues: round trips reached 12 s, lookups
timed out and were repeated, and each new stream cost more of them. Spacing by round trip cured that, but once relays said so
themselves it added 4% (13,860 confirmed against 13,289), and it lets one slow peer hold up a quiet destination's new streams. So it was
removed. The runs differ in other changes to tunnels too, between the second row and the third.

Conversations begun in the surge go on after it, and keep the network full for most of a minute more. Recovery within 30 s was not shown.
