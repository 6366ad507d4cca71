# A floodfill keeps records or unlisted routers' addresses

2027-01-10. Simulated, or in virtual time, unless it says otherwise.

## The problem

[Promise 2 was kept by each owner](address-or-key.md), which listed the floodfills that had its address and gave them no record. A lost disk loses the list: among 1,500 routers, 100 of 143 such restarts gave a floodfill both. Readers did not know the list, so [a long one hid the record](../bugs/new-server-is-not-found.md). Each cure of one had caused the other.

## The design

It began as a prototype by a model that tested b664abbb, and `7f9f2443` is its first port.

1. The *keepers*, which are about the floodfills that are far ends, hold all records. Owners and readers take replicas from that one rule.
2. An unlisted router says so in its handshake. A keeper drops that dial, and gives a list of other peers to whoever asks.
3. A floodfill that changes sides first erases the other side.

It deletes `AddressTraces`, `SavedTraces`, `FormerNeighbours`, `AddressSeparation`, `ReplicaOrder`, the common replicas and `FORGET`. The judge's two excuses for a pair are gone too.

## Load, and whoever chooses subnets

With a third of the floodfills keeping everything, the busiest served 4.3 times the mean in the prototype, where it had served 1.9. Someone who picks high subnets would also count three times: a fifth of the floodfills would be 43% of the keepers.

| option | what it gives | what stands against it |
| --- | --- | --- |
| The upper two thirds keep records | 1.5 times the load, and 1.5 times the share | A source dials its lowest cards. Of eight, under two would take the dial one time in five, where a third makes it one in 400 |
| All floodfills of a large network keep records | The load and the share of before | Every newcomer and every source must be referred, and a card would choose its first proxies |
| Each floodfill announces its side | Any split | After deaths, a change of sides would have to spread by gossip before a record could be stored. Promise 4 has no time for that |
| **Promote high relays until there are as many keepers as there were floodfills** | The load and the share of before | Low configured floodfills hold no records, so tables grow by up to two thirds. It needs relays that allow promotion |

The first three were only worked out. The last is built: twelve keepers are wanted, and a tenth of all subnets in a large network. The prototype left the lowest sixteen floodfills without records, so eight keepers took 24 floodfills. Eight are enough for the guards, of which a small network has at most six.

Among twelve relays or fewer the keepers are the far ends. Whoever has all of them can hide every record, but could already drop every message.

A first version drew for keepers 6 s after a start, like the draw for floodfills. Among 400 routers that started together it promoted 75 where 40 were due, so that draw now waits for the lists and the lot.

## What was measured

One run each, unless it says otherwise.

| | before | after |
| --- | --- | --- |
| `hotspot` with 1,000 routers, one address each, for 180 s: the busiest floodfill over the mean | 1.4 | 2.2 |
| the same: lookups' p99, and failed messages | 771 ms; 0 | 787 ms; 0 |
| 300 routers, of which 45% are unlisted; 78 restarts with kept, old and empty disks | every empty disk made a pair | no pair |
| `--explore`: 40 seeds of `--unlisted` from 8520000, 12 of `--ranges` from 8530000, 12 of `--slots --unlisted` from 8540000 | | no pair, and no missed restart. Four of the first have a known false denial |
| real processes: a `--client` loses its disk five times | 15 pairs | none |
| real processes: 24 addresses of servers with 66 cards | up to 10 `not_found` | none, and all were reached within 12 s |

The mean now counts promoted floodfills that were asked. The full `hotspot` was not run. The earlier figures of the last four rows are the tester's.
`OverloadedRestartTest` took 45.02 s in one of its 61 draws on an early commit, which was not traced. On a later one, 56 draws took 22 s at the median and 33 s at most. There three narrow far ends carry all lookups.

**`bench` with the role `unlisted` still reports pairs:** 180 among 24 routers, where an earlier run had 64. By reading, those routers are not unlisted. `bench` starts them with `--testnet`, for which `Role.isListed` is true, so they run as would-be relays, mark no dial, and are judged as if they did. Only its role `client` is unlisted. That is not mended, and has no test.

A tester then found that [returning keepers delayed a restart](../bugs/returning-keepers-miss-45-s.md), and that [a real heap kept an address](../bugs/keeper-keeps-the-address-in-its-batch.md). Both are mended.

## What the prototype got wrong

Core's tests found these, once all of them were run on it.

- **A source whose cards all kept records never joined.** Every visitor now asks for their lists. It asks only the cards that it has dialled: the prototype also asked a personal router's spare.
- **A card that dropped the dial was taken for dead**, and removed from the table, though it might be the last floodfill. The call is now repeated through a proxy.
- **A restored list hid which floodfills were the cards**, so they could be the witnesses of their own table, and a marked floodfill got in (`MarkedFloodfillTest`).
- **All holders could have one signer's list**, which confirms nothing if that signer is the last floodfill. That was possible before, and became likelier, since keepers sign only through a proxy.
- By reading, two more tables kept an address beside records: the stray packets that a restarted relay had seen, and the endpoints that its reachability check had answered. The first now has only link ids, and the second a subnet and one byte.

## What it costs

- **Few replicas in a small network:** two among six relays, and four among twelve, where a listed owner had four and eight. With no relay that allows promotion, three floodfills give one.
- More floodfills: about 20 among 40 to 100 relays, where there were 12.
- A newcomer whose cards all keep records joins after 5 s and more. A keeper gives four lists a second.
- A keeper is nobody's guard, even where it is low enough to be one.
- Routers of earlier releases do not mark their dials, so keepers take them. They also store at, and ask, floodfills that now refuse. Mixed networks were not tried.

## What it does not give

A keeper sees the packet that it drops, so one that keeps a log can match it to a record. Rate limits keep subnets, and freed memory is not overwritten.
