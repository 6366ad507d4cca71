# Floodfills that lie together, and a NAT that remembers

*2027-01-05.* Everything here is in virtual time.

## Invented relays

[Counting what three lists name](netdb-joining.md#invented-relays) stopped one liar. Three with neighbouring positions are all the registrars of what they invent, and had any number counted.

| option | |
| --- | --- |
| Every relay registers with every floodfill of a small network, and needs a majority | Rejected on paper. Whether the network is small is what the liars control. |
| Stop counting guards that never answer | Rejected on paper. A router would have to dial 64 of them, and its sample holds 24. |
| Limit each list to three times the median length | Rejected on paper. Three honest floodfills that are alone in half of the key space have lists that long. |
| **Limit each list by its floodfill's share of the key space** | The table gives the share, so each list estimates the size of the network, and the median estimate is honest while half of the lists are. |

Among twelve honest routers, three liars now get three invented relays counted, where they got all that they listed (`InventedRelaysTest`). A newcomer to a small network waits for more than half of the lists, or the liars would
only need to answer first. Floodfills that a bootstrap peer invents were confirmed by one accomplice; they now need a lead of three subnets over those that lack them. `AccompliceTest` plays that accomplice.

One liar can still get an invented relay drawn (`InventedRelaysTest`, 1 of 20 other seeds), probably by leaving honest relays out, which raises the limit on unconfirmed ones. `05638e8d` gave relays that only one list names a limit of their own.
That passed the seed, but six newcomers among 80 routers then counted 64 to 76 of them, where they had counted 71 or more, so it was removed. Doubting a relay only when another of its registrars has answered without it has not been tried.

Promotion had a similar fault ([S15](../reviews/internal-reviews.md#what-changed-in-the-router)): the number wanted followed the floodfills that a stranger started. It now stops at a quarter of the relays' subnets.
Letting promoted floodfills be guards would have removed the gain altogether, but guards are given no records, so most replicas of a small network would be skipped.

## A wiped router behind NAT

One dial from a router that it had not sent to made a router reachable for good. After a wipe it does not know whom it had sent to, and its NAT still does.

| option | |
| --- | --- |
| Treat every result of the first 150 s as provisional | Rejected on paper. Every router would be tested twice, and a pause during the second test would take an honest relay out for 15 minutes. |
| The dialler refuses if it has had a link with that address | Rejected on paper. In a small network that is everybody, and promise 4 needs wiped relays back at once. |
| **The dialler says so, and only that result is provisional** | It replaces the rule that a router which had been behind NAT needs three visitors. |

A wiped router behind NAT can thus still pass as reachable for 195 s (`StaleMappingTest`), and for good if the dialler has itself just restarted, or if it has mappings to every router that it hears of.
My first version overturned every provisional result that was not confirmed, and so took out a wiped *server* on 12 of 20 seeds: it was asked to dial the few strangers, or they dialled it too early to count.
It now declines to dial, and in a small network the result is overturned only if one of those routers has never reached it. A server still loses its listing on 1 of 26 seeds, until such a router is asked to dial it.

**Two routers that dial each other** prove nothing to either. Different floodfills arranged just that, so that in `FloodfillPromotionTest` one of eight joiners was left untested on 7 of 20 seeds, and on 2 of 47 at an earlier commit.
I first meant to have floodfills choose better diallers. A trace of the packets showed that there were enough, and that the newcomer had dialled them 25 ms before their packets came.
A router that was never tested now delays its dials, and 60 of 60 seeds pass.
