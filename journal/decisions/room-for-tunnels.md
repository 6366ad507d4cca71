# Room for the tunnels that are needed

2027-01-10. Simulated with stand-in cryptography, one run for each figure.

## The problem

A hosting range gets one hop of a path at most, so the relays at home hold the rest, and [fill up](../bugs/one-hosting-range.md). A destination gave tunnels back only when its own builds were refused.
So those that came first kept eight tunnels until they expired, and later ones had two or none. In one network of 60 routers, 34 addresses had eight and 48 had two.

The fault search gave every relay a subnet of its own, and the one scenario always put its range among the far ends. `--explore --ranges` now draws ranges of any role, and their outages. It failed 5 of its first 40 seeds.

## What was built

| each row adds to the last | failed seeds, of those 40 | failed messages of `one-hosting-range` with 60 routers, seeds 2 and 4 |
| --- | --- | --- |
| as it was | 5 | 1,803; 1,756 |
| A relay says when it is three quarters full, and a spare tunnel then stays away. Among four or five subnets, a far end is the last resort for a middle hop | 8 | |
| A pool of one takes a second tunnel when it has no route | 1 | |
| A subnet that asks from eight /24s may have half of a relay | 0 (that seed was run again) | 0; 0 |

One of the first five was the search's own fault. It cut off a range that was most of the network, and then expected that side to work. For the last two rows, every whole range was killed instead. A second reader found that too lenient, so now only one with half of the relays or more is.

**The first step alone made it worse**, since many more pools had one tunnel. Among few relays, routers disagree about the margin between the roles, so one's only middle hop can be another's only gateway.
A message was then never sent, or was handed over and never got its receipt. Only publication had a way out of that. Streams and lookups now use the same one, `Tunnels.onNoRoute`.

**The quota.** In seed 21, 130 addresses in one range needed 520 tunnels, and six guards gave that subnet 456. Eight servers in one subnet cost an attacker more than one in each of two, so the larger quota is no bargain, except to whoever holds an IPv6 /32.

**Roles follow room** only in that a nearly full relay is passed over for ten seconds, and by the last resort above. The bounds do not move: routers cannot agree on who is full, and whoever fills relays could move them past a victim's guards.

## Rejected on paper

| option | why not |
| --- | --- |
| The build says that it is for a spare, and the relay refuses it | Every relay would learn which pools have just started. With the sign in the answer, only one that claims to be nearly full does, as one that claims to shed load already could |
| A full relay ends spare tunnels for those that are needed | [Anyone could then end tunnels](tunnel-rent.md), and watch whose leases go |
| A neighbour may hold as much as is still free | Spares fill a relay to three quarters, so in seed 21 the range would have gained nothing |
| A range weighs more than one relay | [It halves the subnets that an attacker needs](netdb-crowded-subnets.md) |

## A shortage that outlasted its cause

A new network's first relays are full for some seconds. Destinations then made do for three minutes, and a second pool that had been refused waited for its first message. That was a fault of every run of 200 routers, and not only of ranges.
Now a tunnel with no nearly full hop ends both. This is `everyday` with 200 routers and 30 s of traffic, on seeds 11 and 12:

| | tunnels a router | p99, ms |
| --- | --- | --- |
| 4498513b | not counted | 1,982; 2,158 |
| before this step | 19.1; 24.1 | 2,106; 2,108 |
| the shortage ends | 24.7; 27.1 | 2,023; 2,007 |
| and the second pool tries again | 29.7; 29.9 | 1,370; 1,440 |

## On new seeds

`one-hosting-range` on seeds 7001 to 7003, before that last step. In the cut, a third of the range is cut off from 30 s to 210 s of 240:
`--duration 240 --set 'events=[{"at_s":30,"kind":"partition","who":"line:server","share":0.33,"for_s":180}]'`. No promise was broken.

| | messages in a run | failed | p99, ms | tunnels a router |
| --- | --- | --- | --- | --- |
| 200 routers | 11,000 | 0 | 2,477; 2,377; 3,391 | 21, 21, 17 |
| 200, with the cut | 36,000 | 0 | 2,313; 2,138; 3,574 | 20, 20, 16 |
| 800, with the cut | 144,000 | 0 | 2,728; 2,434; 3,831 | 16 |

At 27d5c07b, seeds 7101 to 7103 with 200 routers and the cut failed none, with a p99 of 1.7 to 2.3 s. With 60 routers, five of seeds 7101 to 7106 failed none, as did seed 7101 with 800 and the cut. With 60, seed 7104 has three subnets, and failed 2,935 of 3,084, nearly all with `no_capacity`.

The search from seed 1000 failed one of 150, which [is mended](../bugs/single-tunnel-has-no-route.md). From 2100 it failed 25 of 150, all first for a newer rule: a floodfill held both an unlisted router's record and [its backup](../bugs/floodfill-links-address-and-record.md).

From 3000, with whole ranges cut off again, it failed 8 of 100: seven for that rule, and one for [a restart that found no room](../bugs/returning-range-finds-no-room.md). 200 seeds of the ordinary search, from 97000000, failed none.

## What is left

- `real-lines` with 200 routers makes half as many builds again as at 4498513b, 16,400 for 10,800, since spares now pass over nearly full homes. Its packets and p99 are the same.
- Over half of the builds among those 800 routers are refused or given up. Every pool tries six times for a spare, every three minutes.
- A second pool keeps its one tunnel each way while it is idle. Where there is not room for four an address, a pool that is in use can still find none.
- [Three subnets](../bugs/three-relays.md#three-subnets-however-many-relays) put one subnet on every path, whatever its room.
