# Crowded hosting ranges

*2027-01-05*

**The problem.** A subnet had one listing and one floodfill, so that one operator could not pose as many. But volunteers rent from the same few providers, and a thousand servers then acted as eight or twenty.
All figures here are simulated:

```
./hollowmere sim scenarios/real-lines.json --routers 4000 --duration 180 --set network.lines.0.per_subnet=150 --out out/crowded
```

At `a9de868` the busiest floodfill had 66 times the mean, 171 messages failed, 30% of builds were refused, and routers sent twice their usual packets.

## The design

A subnet has up to 64 members, one for each /24 modulo 64. Every choice has two levels, as in CRUSH: a subnet, as before, and then a member. The member's slot is the low bits of its place,
so the table, its digests and the rule that an incumbent keeps its place work unchanged. One list that every router holds could use the same places and the same draw.

- **Floodfills.** A key picks eight subnets, and a member of each by rendezvous hashing. Lookups have one replica in a subnet, however crowded.
- **Relays.** All of a subnet's relays register with the same floodfills, which name one at random in each answer. Had each chosen its own registrars, a subnet with more members would have been in more lists.
- **Registrars.** With 240 floodfills in place of 8, each list would name six subnets (arithmetic), too few for a router to know that the network is large. So a relay registers with up to four members of each of its three subnets.
- **Promotion.** A promoted relay is alone in its subnet. Beside eight ranges of thirty, each of four home lines would hold two thirds of all records. So a subnet with a spare member counts as one and a half,
  and eight are enough. With fewer, one relay is promoted for every four floodfills.

**Rejected on paper.** *A place for each /24, and at most one replica in a /16:* whoever has addresses across one /16, or one IPv6 /32, would then be a replica of most records. *Further replicas in the same subnet when there are
fewer than eight:* one crowded stranger could hold five. *More weight for the members who came first:* routers do not agree on who did, and a patient stranger becomes one of them. That needs standing that floodfills witness.

## How much should a crowded subnet get?

As a relay, a range of 150 servers gets what one home line gets, so homes carry nine tenths of the tunnels, and those that are alone in their subnet run out of room. `5f1fe42` lets a subnet have up to twice one relay's share. Seed 21, one run each:

| | refused | p99 over the floor's | busiest floodfill | failed |
| --- | --- | --- | --- | --- |
| before | 30% | 1.01 | 66 | 171 |
| **one relay's share** | 4.1%, and 5.6% in an earlier build | 0.96 | 1.8 | 0 |
| up to twice that | 3.3% | 0.96 | 1.7 | 0 |

I had expected the share of one relay to miss the target of 5% by far, from the arithmetic of 512 tunnels a relay. It is near it. Twice the share gains about one point, and halves the number of subnets that an attacker needs, so it was removed.

## On new seeds

No message failed, and no promise was broken. The first two seeds ran at `979b08c`, the third at `6bf06fc`. Misses are in bold.

| `per_subnet` | seed | p99 over the floor's (target 1.1) | refused (5%) | busiest floodfill (4) | `delay_over_random` (0.95) |
| --- | --- | --- | --- | --- | --- |
| 50 | 5301 | 1.01 | **6.2%** | 2.42 | **0.947** |
| 50 | 5302 | 1.05 | 1.9% | 2.39 | 0.994 |
| 50 | 5303 | 1.05 | 1.5% | **4.24** | 0.987 |
| 150 | 5301 | 0.95 | **5.5%** | 1.65 | 0.960 |
| 150 | 5302 | 0.985 | 4.5% | 1.87 | 0.998 |
| 150 | 5303 | 0.969 | **5.04%** | 1.65 | 0.983 |

In the one run whose counters were read, most refusals were for memory: relays at their limit of 512 tunnels. The 4.24 was not traced; a range with few floodfills has the same share as one with many.

`unsteady` at 4,000 routers with 100 servers to a range, which a review saw fail 67%, failed 136 of 2.17 million at `d72bd20`, with a p99 of 2.6 times the floor's and 42% of builds refused.
With two ranges among 800 routers, 21 relays were promoted and none failed. But routers there counted only 52 subnets, of about 90, probably because a table that is not small does not have its lists fetched again when it changes.

**What it costs.** Twice as many relays are in use, so fewer tunnels share each link. In plain `real-lines` at 1,000 routers, packets rose from 52.2 to 55.1 a router a second, nearly all of it keepalives,
bytes by 2%, and an ordinary router's heap from 384 to 483 kB, while the busiest floodfill fell from 4.8 to 2.5 times the mean. Servers in crowded ranges still stand mostly idle.
A stranger can now rent beside honest routers and share their part, where before it got nothing while the first of them lived: [the threat model](../../docs/threats/floodfills.md) has the figures.
