# After its own outage, a responder can send to a lease at one of its guards

    Findings: new
    Status: open
    Test: QuietStreamTest

**How it showed.** Found by the second reader of [the half cure for ignored leases](bug-ignored-lease-strands-answers.md), which causes it. It has not been shown on real processes, and needs a network so small that the roles move.

- Over fake tunnels, a gateway lacked a guard's role only during the responder's outage. The responder sent to it afterwards in 20 of 20 seeds, and in none without the half cure.
- Whole routers in virtual time were cut off for 12 to 100 s. In 3 of 18 outages of listed routers, one of their own guards lacked its role only while the line was down. In 36 outages of unlisted servers none did.
- In about 100 seeds of the fault search, the half cure took 18 leases. Nothing was sent to one of those while its gateway had a guard's role.

**Cause.** `RouteSelector` takes an ignored lease if its gateway lacks the role at any one moment, and never judges it again. Roles also move while a router's own line is down, when no peer could send it a lease.
By reading, a caller could name a suspected guard beforehand, and later tell from the answers whether it is one. That widens [finding 30 of the review](../docs/review.md), by which a peer can find a guard that the bounds have moved past.

**What was tried.** Without `reconsiderIgnored` the test passes, and so do the core's others, except the half cure's own. That undoing has not been run together with the later changes to guards and outages, so it was left out.
Judging the role at each use would cure both, and was not built.
