# Room for records and tunnels, with no operator's help

**The problem.** With the settings that ship, relays promoted themselves to about two dozen floodfills in a network of any size. At the brief's 150,000 addresses that is eleven times their room, and 3% of messages failed in a model of it.
And far ends were a quarter of the relays but carry a third of the hops, so builds were refused while the others had room. All figures here are simulated, one seed each.

## Floodfills in a tenth of the subnets

| option | verdict |
| --- | --- |
| Promote when floodfills say that they are full | Rejected. Floodfills are not drawn as guards, so a liar gains from each honest relay that it has promoted |
| Draw again and again, with the probability that fills the gap to a tenth | On paper only. A list has 64 entries at most, so the estimate of the size saturates. And an old list is divided by its floodfill's new, smaller share, so each promotion raises the estimate: positive feedback. Repeated draws also ratchet on noise |
| The same, with estimates fixed on arrival | On paper only. Old low estimates then make the new floodfills step down |
| **A fixed lot for each subnet: serve if it is below a tenth, less the configured share** | Built |

The lot needs no feedback, and is settled in one step. With no configured floodfill the estimate does not enter at all, and whatever the lists claim, the rule promotes at most a tenth. It applies only to a relay that counts 80 subnets, so smaller networks are as before.
`FloodfillPromotionTest` has 400 relays, of which twelve are configured, and expects 25 to 60 floodfills that stay.

**Cost.** A tenth of honest relays are no longer guards, so an attacker that forbids promotion has up to 1.11 times its share of guards. Lots are public, so it knows which subnets will serve. If it kills most of those but leaves twelve, only newcomers replace them.
The draw in a shortage still goes by the sample and not the estimate. In a large network that overshoots, which is now useful.

`./hollowmere sim scenarios/defaults.json --routers 400 --duration 120`, with no router configured: none of 29,963 messages failed, no build was refused, and the p99 was 1,694 ms, or 1.09 times the floor.
With `--seed 7`, after the changes to gossip, none of 30,834 failed and the p99 was 1,560 ms, against 1,719 ms for `everyday`.
**That size does not fill even the old floodfills**, so it shows that the rule does no harm. That it cures the overload at 40,000 routers is arithmetic: 2,200 floodfills hold 545 records each, of 8,192.

## Far ends are a third

80 relays with 11 addresses each, for 60 s, before and after this change and the one above, which does nothing at that size with 30% configured:

| `USUAL_BOUND` | builds tried | refused | p50 | p99 |
| --- | --- | --- | --- | --- |
| 3/4 | 7,716 | 6,556 | 1,057 ms | 34,469 ms |
| 2/3 | 1,433 | 42 | 1,013 ms | 2,072 ms |

**Cost**, by arithmetic. An attacker's gain from choosing its subnets falls from 1.33 to 1.13 for both ends and from 4 to 3 for far ends, and rises from 1.33 to 1.5 for guards.

Two costs were not foreseen, and tests showed the first. A source needs two cards below the bound. A random list of three lacks them 26% of the time in place of 16%, and one of eight 0.26% in place of 0.04%.
And one saved guard in nine becomes a far end at the upgrade, in a network large enough for the usual bounds. It is replaced, but it has seen the router's address.
