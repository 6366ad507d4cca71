# Rings: keeping a peer from feeling for guards

*Begun on 2027-01-04, at `cfa9a92`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms. The code that it describes is gone: [relay roles](relay-roles.md) replaced it.*

**The problem.** Finding 1 of [the review](../reviews/internal-reviews.md). No parcel may go to a hop of the tunnel that carries it, or of the one that it asks to be answered
through, and a peer chooses where parcels go. So it could name each subnet in turn, and see a tunnel drop out of the offer. `GuardProbeTest` does that to whole routers, and
shows two more ways: by a relay's identity beside any address, and from a machine next to the relay, which also sees silence and which endpoint answers.

**The options.** Only the last was built.

- *Offer the same tunnels whatever the gateway is.* That breaks an anonymity rule, and leaves the outbound side, where the rule is promise 2 itself.
- *Compare coarsely, by one of 16 colours.* It still tells four bits of each hop, and bars an eighth of all routes.
- *Build each tunnel from one half of the subnets, and send to the other half.* It tells nothing, but leaves one tunnel of two for each gateway.
- ***Two public rings.*** Far ends come from one, and guards and middle hops from the other. A lease in the inner ring is ignored, whoever our guards are, and one in the outer can
  meet only a far end. Every rule stays, and seldom has anything to do.

**Two things had to give.** Once rings are strict, a recipient no longer counts as a hop by its identity, which a peer can write beside an outer address. And floodfills are in both
rings, so one could learn a guard's subnet from the leases that it is never told to reply to. They are now compared by /24. So one operator may be a guard and a floodfill from
two /24s of one /16, where it used to need two /16s. [One machine under two identities](tunnel-one-operator.md) is still caught.

**The size of the outer ring.** Simulated, on a shared machine, one seed: `./hollowmere sim scenarios/overload.json --routers 1000 --duration 380`. The last two rows also have
[turns at gateways](gateway-turns.md).

| outer ring | confirmed | timed out | builds refused | tunnels lost with no hop killed |
| --- | --- | --- | --- | --- |
| none (`bdcefb7`) | 529,026 | 19,064 | 109 | 7 |
| a third | 483,815 | 25,678 | 342 | 49 |
| **a quarter** | 531,299 | 20,367 | 164 | 8 |

A third was my guess, as one hop in three is a far end, and when it cost 9% I guessed that the outer ring was too small. It was too large: in an earlier run its home lines sent 477 kbit/s and the
inner ring's 626, since an endpoint sends parcels, which are mostly shorter than cells. Outer relays do handle more packets and handshakes; their CPU was not measured.

**The rest**, against the same commit, with `--routers 1000 --duration 300`. No message failed, and no promise was broken.

| | without | with |
| --- | --- | --- |
| `everyday`: p99, ms | 1,378 | 1,378 |
| packets per router a second | 84.9 | 83.8 |
| `delay_over_random` | 1.00 | 0.994 |
| `hostile`: p99, ms, with its own seed, 11 and 12 | 1,693; 1,510; 1,760 | 2,016; 1,494; 1,576 |

`sim --explore --seeds 400` found no breach of promise 2. Its networks are too small for rings, so that shows only that they are unharmed.

**What is left.**

- **Below 48 floodfills the attack works as before**, and the test shows it. Ten routers can have no outer relay at all. Routers must also agree on when to insist, and the number of
  floodfills is the one measure that all have. They prefer rings from 16 on, so that a network can lose half its floodfills without one router refusing another's leases.
- A peer can still find the /24s of a destination's far ends, and so make it replace one when all are in the same place.
- A floodfill in the /24 of a hop can tell that it is.
- An attacker can choose its ring: see [the threat model](../../docs/threats/relays.md).
