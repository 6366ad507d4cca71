# A relay that has only two others could not be reached

    Findings: new
    Status: fixed
    Test: FewRelaysTest, RelayRolesTest

While only three relays were up, a destination on one of them could not be reached, even if half of the network was up behind NAT. It recovered when a fourth returned.

**How it showed.** It was part of [A9](bug-no-route-at-all.md), until a second reader showed that it is not impossible. The fault search met it in the second redrawn plan of seed 92320108, where messages to such a destination timed out for minutes.

**Cause.** A tunnel had three hops besides its owner, and the clock needed three peers.

**Fix.** A relay whose table and lists name only two other subnets [builds a shorter tunnel](../docs/protocol/tunnels.md#three-relays). With the three in the order of their positions, G, M and F:

| owner | path | who is shown a lease or a blinded key |
| --- | --- | --- |
| a router that is no relay, as before | G, M, F | M and F |
| G | M, M, F | F |
| M | G, G, F | F |
| F | G, M, F | only F, which is the owner |

All tunnels end at F, so the guard does not depend on the peer, and no relay is both a guard and a far end. Such a relay takes its own wall clock for the time if both peers confirm it. They cannot set it.

**Why the first argument was wrong.** It said that whoever controls a line could force two hops on any router, since a router cannot tell dead relays from unreachable ones. That is true, but only a relay is short of a third hop,
and a relay has destinations only with `--public-location`. And whoever controls the line sees all that a guard does already. The second reader thought that guards would have to be chosen for each peer. Letting F be its own far end avoids that.

**Two siblings,** found by the author of the cure:

- By reading: among three, a far end with a slow line made M a far end too, so that other routers had no middle hop.
- In the redrawn plan of seed 95208994: a wiped relay asked its two peers for the table while one still held its old key. It waited for ever for a third to decide. Two that differ are now asked again after 10 s.

**Cost.** Two hostile relays that hold such a tunnel need no timing, as [the threat model](../docs/threat-model.md#an-attacker-who-runs-relays) says. Records of the three relays' destinations are kept only by F, and perhaps their owner.
The search is stricter: it no longer counts apart a restart at one of three relays.

**Rerun,** simulated. Seed 92320108 passes. Of the 37 redrawn plans in 42,500 seeds from 95200000 that have a restart among exactly three relays, one showed the second sibling. Seed 95210519 took 55 s, with all paths through one overloaded line of 1 Mbit/s,
which is [another bug](bug-restart-among-overloaded-relays.md). Seed 95200192 later falls to two relays. [That and two other cases](bug-too-few-working-relays.md) stay open. Nothing was run on real processes.

**Refused builds in the plan of 92320108.** While four relays were up, owners counted about 590 refused builds a minute. Every path needed the one relay with a line of 1 Mbit/s, which was shedding load, so its tunnels were all due to be replaced,
and each pool tried again within 3 s. Of 1,547 refusals, 775 were acceptances that said "shedding": an owner that has a working tunnel closes such a one, and only the owner counts that as refused.
The other 772 were declined for a neighbour's quota, which a relay counts in `builds_refused_unread`. The tunnels in use were kept, and under 1% of messages failed meanwhile. So it is waste, at a bounded rate, and was left.
