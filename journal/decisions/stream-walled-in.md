# A stream that its own earlier tries had walled in

*Begun on 2027-01-04, at `3ed5357`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms. The code that it describes is gone: [relay roles](relay-roles.md) replaced it.*

**The problem.** The audit twice saw a stream time out unseen while a new stream between the same two worked at once: 1 of 588
undisturbed messages in `audit/run storm --seed 1`, and 7 of 952 in `audit/run restarts --seed 1` (real, 30 routers, shared machine).

**The cause, as far as it is known.** No relay may be the guard of one try at a message and the gateway of another. Each failed try
so bars a guard and a gateway, and in a small network a few tries can bar everything. A tunnel was replaced only when a gateway
was a hop of all our tunnels, and only when no lease at all was left, dead ones included. The audit's records hold no paths, so it is
inferred that this was their cause. The stream search had met it too, and excused it: with the excuse narrowed it failed for one
seed of 60.

**The choice.** A tunnel is now replaced whenever a new one would open a way to a barred lease, also while dead leases are still being
tried. The rule is unchanged, and so is the limit of one forced replacement in 30 s. The narrowed search passes 200 seeds.

**What that left.** If each of the peer's gateways has been the guard of an earlier try, no tunnel of ours helps. In three simulated runs
of 30 routers, 45% of them killed four times, that was three of the four streams that timed out, before the change. Asking the peer for
other leases would cure it, but would tell the peer who our guards are, so the message failed instead.

## Transfers wall themselves in, with nothing dying

**The problem.** `OperatingIT.theBandwidthLimitIsKept` now and then saw its first megabyte time out. The same steps in virtual time
(14 whole routers on loopback delays, the sender at 2,000 kbit/s, two messages of 1 MB) failed for 17 of 300 seeds.

**The cause.** The first guess was rationing, but no relay had said that it was crowded. A trace showed that a transfer makes both ends
replace all their tunnels twice within seconds, for larger ones. So all four of the sender's guards carry the message, and the
peer then withdraws its leases for two new ones. Among 13 relays both new gateways are often among those guards. In a large network
they hardly ever are. This may also be why [uploads were interrupted](drop-resuming.md).

| option | verdict |
| --- | --- |
| apply the rule to each piece and not each message | weakens promise 2 |
| ask the peer for other leases | tells it who our guards are |
| keep one guard for a message | helps only until that guard is drawn as a gateway, and gives up the second route |
| **go on using a withdrawn lease that has carried the message** | within the rule by construction, and a retired tunnel works for 100 s more |

A stream that does so accepts nothing more until it has drained. Or its guards would always have carried something that waits, and
it would still be walled in when the old tunnel closed.

The first try left 1 failure in 600 seeds: the peer repeats its leases in every answer until it is sure that they arrived, and each
repeat made the sender give up all that it had in flight to the withdrawn one. Now only a push that withdraws something does that.
Then none of 1,500 seeds failed, nor any of 700 in which routers froze at random for up to 150 ms. `RoutesTest` has the case.

**What is left.** A message still fails if the old tunnels are dead and each new gateway has been its guard. And what is in flight
on a retired tunnel is sent again though it would arrive, so the median of these transfers is 13.9 s, where the line needs about 11.

## Making way, where every relay is in use

`SmallestNetworkIT`'s 90 first contacts among ten routers, run in virtual time, lost one to a timeout for 1 of 800 seeds, and for half the
seeds one took 5 s or more. The relay to be avoided was given the same small chance as those in use, which there is all of them. And the place
of the replaced tunnel went to the oldest spare, which often had the same hop. With both put right, the slowest contact of a
run has a median of 0.3 s, and 9.5 s at worst (200 seeds). In `HamletTest` one replacement makes way 40 times of 40, against 30.

## When the old tunnels are dead

`DeliveryIT` in virtual time failed for 3 of 600 seeds. A harsher run made it common: 16 routers, 12 open streams of small messages, and a
relay killed every 2.4 s. A stream timed out in 22 of 400 seeds. In nearly all, the sender had tried a dead lease through two to four
guards, and the peer's living gateways were then all among those. Nothing changed for the rest of the minute, since the peer's tunnels were fine.

The peer must not rebuild on being asked, or anyone could make it draw hops again and again. So I tried having it draw two gateways
again by itself, 7 to 23 s after losing an inbound tunnel, only among 32 relays or fewer. That left 1 of 400. But it adds builds just when a
small network is short of them: in seed 1420 of the fault search 7% more, and a restart took 50 s and not 34. Doing without after any refused
build kept the 1 of 400, but that seed passed on one version of the router and took 46 s on the next. Both went by refusals *since the loss*, which a router
may not yet have met. What is kept does without if even the smallest tunnel was refused in the last minute. A hop that kills a tunnel in so small a network now causes three builds, not one.

One new draw was not enough on real routers: `audit/run short` still failed 2 of 72 runs. In one the new gateways seem to have been barred too, and in the other no draw came, probably because a burst
had left the destination thrifty. With two draws, held back only by a ration, it passed 72 of 72. That is too few to tell a cure from luck, and the cause is still there: only
[rings](tunnel-rings.md) remove it, and they need a larger network.
