# Roles: one rule for small networks

*Begun on 2027-01-05, at `1b355c7`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** With half of twelve routers dead, promise 4 failed: at `cc99feb`, seeds 8 and 9 of `scenarios/small.json` never got
through, and in each of seeds 1 to 16, 4% to 49% of the unexcused messages failed (simulated). Routes existed. But hops were drawn with no
regard to each other, and a route needs a gateway that is none of the sender's hops: among five relays, two chances in five for
each direction. Four patches dealt with the rest after the fact: making way, promoting a spare, using withdrawn leases, and
redrawing gateways ([their history](stream-walled-in.md)). And once the linkage check compared a message's copies and retries, it
found that promise 2 was broken in 22 of 24 drawn networks: the guard of one try was the *endpoint* or the floodfill of another.

## The options

| option | verdict |
| --- | --- |
| The sender holds to two inner hops, and the receiver offers three gateways | Worked through on paper, not built. It needs no agreement between routers. But when both inner hops die (27% of half-kills), both new ones have often seen the waiting message's lease already, which by arithmetic fails about 2 messages in 1,000. It needs a third tunnel, and a switch between small and large networks. And a peer can still probe for guards |
| [Rings](tunnel-rings.md) with a fixed bound at every size | A quarter of six relays is often none |
| Two rings with a bound at the median of the live relays | Any disagreement about who is alive gives some relay both roles |
| **Three layers by rank, with the middle one as a margin** | Built |

**Why thirds.** Put the relays in a public order. Guards are the lowest third of those that work, and far ends the highest third. Kill
any half of `n`. The survivors' lowest third reaches at most rank `n/2 + n/6 = 2n/3`, which is where the old far ends began. So no relay
that was shown a lease before the failure is a guard after it, and a router that has not yet heard of the deaths does not conflict
with one that has. Nobody has to agree on anything. `RelayRolesTest` tries all 924 halves of twelve. As the network grows the bounds settle on the
old rings' three quarters, with no switch.

**One rule had to give.** A recipient may now be the tunnel's own far end. With six routers there are two far ends, and each can
build only through the other, so they could never reach each other. An endpoint already sees every lease that it delivers to. A
floodfill that is the endpoint sees a blinded key three hops from the sender and not four, which is what every endpoint and gateway sees of a
lease. It also ends a peer's probing for endpoints.

## Wrong guesses

- *Weights in place of a count.* I meant to place the bounds by the relays' reputation weights. But an honest hop that reports a dead
  neighbour is doubted too, so after a failure the living guards would have weighed least, and the bound would have moved onto the gateways.
  Only being shunned counts.
- *The margin protects middle hops.* It does not: they are drawn from it. In 2 of the first 8 seeds both of a destination's tunnels had
  one middle hop, which was the peer's gateway in the peer's own count. Builds that run at once had drawn the same. Now a relay
  is not given one role twice in a direction, and a tunnel is replaced if that happens all the same.
- *Shunned relays were preferred to those in use* (0.03 against 0.01), a patch for relays that carried nothing. With six alive, it sent
  most builds to the dead. A relay in two silent tunnels is now shunned like a dead one, and that patch is gone.

## What the first 200 seeds showed

`./hollowmere sim scenarios/small.json --seeds 200 --seed 1`, simulated, after the new link layer and congestion control had landed: no
violation, but 2.09 in 1,000 messages failed, twice the limit. All were among routers that counted four relays and not five. With so few
there is no margin, and one router's guard was another's gateway. There were two causes, and neither was in the rule.

- **A reachable router never found out that it was.** The test needs a dial from a stranger. The first router to join had nobody to dial it,
  and was then sent to dial each later one, which left it no strangers. It now waits for the next to join (`DialBacks`).
- **The restarted router was shunned for two minutes**, like a dead one. Shunning now starts at 15 s and doubles.

With both mended, 0.20 in 1,000 failed. The rest are messages whose first tries were made in the seconds when the roles were moving.

## On new seeds

At `f02f6ca`, with no violation in any run:

| run | unexcused messages that failed | slowest restart, s |
| --- | --- | --- |
| simulated, `sim scenarios/small.json --seeds 200 --seed 1001`, 12 routers | 66 of 259,975 | 11.9 |
| the same, 16 routers | 0 of 357,500 | 13.2 |
| the same, 24 routers | 0 of 550,056 | 12.1 |
| real, on a quiet machine, `audit/small --rounds 20 --seed 201 --mode public` | 0 of 26,192 | 10.6 |
| the same with `--mode testnet` | 0 of 26,049 | 13.9 |

The real rounds do not judge promise 2. In four more of each kind at `0eab22c`, one round (seed 1212) had 10 messages fail, which is 1.9 in 1,000 of its kind.
On a badly overloaded machine [16 of 40 rounds failed](../measurements/small-network-on-real-processes.md). One suspect there is that refusals move the
bounds differently for each router, and that a stream drops a lease for good if its gateway had a guard's role when it came.

## What it costs

An attacker chooses its role by choosing its subnets. With thirds, it holds both ends of 2.25 times as many tunnels as it would with no
roles (1.33 in a large network, as before). In exchange a peer can no longer find guards in a small network, which needed no relay at all.

## Six subnets, some of them slow

*2027-01-05.* [One batch](netdb-joining.md#what-forming-exposed) of `real-lines` at 40 routers failed 7.8 messages in 1,000. In its worst network, three of six subnets are single lines of 1.5 Mbit/s, and two of those were the guards.
I expected capacity to be the whole cause. It was one of three. Simulated, `./hollowmere sim scenarios/real-lines.json --routers 40 --duration 300 --seed 54049 --crypto stand-in`:

| | failed, of 8,929 | builds refused |
| --- | --- | --- |
| `7d5b5f7f` | 1,025 | |
| a role with under a sixth of the capacity takes subnets from the margin | 334 | 43,523 |
| and a neighbour's quota is a half among six subnets, since only two can precede a hop | 111 | 49,813 |
| **and every router counts at least six subnets** (`ebea8a13`) | 0 | 2,449 |
| the last two without the first | 3,461 | 38,200 |

Routers had counted five *others*. One that is no relay, or shares its subnet, could then leave out a relay that had refused it, and so had other roles than the rest for 20 s at a time.
Ordering relays by capacity was rejected on paper: a relay could then change from guard to far end by changing its claim.

The whole batch, `--seeds 50 --seed 54000` at `fa9fc62c`, then failed 0 of 253,616 with no violation, where it had failed 1,977. These are the seeds that showed the fault; new ones have not been run.

At `31894b10`, `small` failed no message and broke no promise on new seeds: 50 from 230000 at 12 routers (64,226 messages), and 30 from 231000 at 16 (52,085).
