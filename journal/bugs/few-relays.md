# With half of a network up but under six relays, a restarted destination was never reached

    Findings: K3, Z3
    Status: fixed
    Test: FewRelaysTest

**How it showed.** In the fault search's redrawn plans of seeds 50000694, 50001894, 77100839, 77101424 and 77101561. Each leaves four relays. The search printed them, and exited with 0.

**Cause.** The roles were placed among at least six subnets, and at least half of those listed, so dead relays held roles. A router also wanted four other relays before it drew any.

**Fix.** Dead relays are counted only up to what a tunnel needs: three, besides the router itself. Among four, a relay in a guard's role has no third relay that is no far end, so it takes a far end as its middle hop.
Under six, a middle hop may be the recipient. No relay is both a guard and a far end, as before, and `PathConflicts` still holds for every message. The search now fails on a miss in any plan.

The first try kept the rule about middle hops, and relied on a pool having its two far ends in both orders. It missed 2 of 25 plans, since a refusal or a ban decides the order.

**Cost.** Under six relays, a gateway can learn which of the two guards a tunnel has. Routers that disagree about who is dead can disagree more about roles, until their builds have failed.

**The limit.** A router with under three other relays can have no tunnel: there are three hops, and it cannot be one of its own. `status` then waits for `relays`, and sends are refused with `not_ready`.
The search counts those apart by `Connectivity`, which reads only the faults. `status` also still waits for `relays` among four or five, since a network that small hides nobody.

**Rerun,** simulated: the five seeds, and the plans with three to five relays among 3,000 new seeds. None misses.

**Attacked.** The fault search found no linkage and no miss in its redrawn plans ([the runs](../measurements/fault-search-after-the-merge.md)). By reading, making relays seem dead can force the rules for under six among 17 subnets or fewer, which the threat model now says. It gives no relay both ends: `hasGuard` and `PathConflicts` do not depend on them.
One hostile guard can blame only a few middle hops before its failures have it skipped. No test plays that attacker.
