# In an outage, a router with two usable guards often puts every tunnel on one

    Findings: K58
    Status: open
    Test: GuardSetTest.theLastTwoUsableGuardsShareTheTunnelsThoughOneHasFailedMore (expected to fail)
    Found by: a model tracing slow messages in a simulated outage, before bac96f4a

**How it shows.** One more death then takes all of its tunnels, and messages wait for new ones. That costs time, and gives no wrong answer.

**Cause.** A guard is skipped when its count of failures is 2.5 above the median of those in use. Of two, the median is the lesser, and in an outage other hops' deaths soon make such a gap.

**Tried: the greater of the two,** so that both are used. `PathAttackTest`, cut to two guards in use, with 400 victims, gives the share of tunnels whose both ends an attacker holds if he fails all other paths:

| his share of relays | today | with both used |
| --- | --- | --- |
| 1% | 0.00% | 1.0% |
| 5% | 0.33% | 5.5% |
| 20% | 8.9% | 23.1% |

So it was not kept. A router cannot tell that guard from an unlucky one. Whatever rule retries a failing guard until it has a tunnel gives a hostile one a tunnel of its choice. Drawing a third guard in its place lets an attacker force draws.

**A second model, reading it at 15300e78, agrees.** To use the failing guard again is just what a hostile one wants, and time is the lesser loss.

**Open again.** An audit of the closed verdicts doubted that, and a further reader, a model, agrees with the audit. One other rule was measured, which proves nothing of the rest.
A router can sometimes tell an unlucky guard: a build that failed had another hop which is soon known to be dead. A hostile guard that fails paths of live relays would still be charged for each. So taking back such charges narrows the gap without retrying a guard that fails.
It has not been built. It must first pass `PathAttackTest` with an attacker whose other relays die on purpose.

This entry also had [a floodfill's silence](forwarded-lookups-are-dropped.md), which is mended.
