# One address could keep sources from starting

    Findings: new
    Status: fixed
    Test: SyncFloodTest

- One address asked three cards for their tables 200 times a second, and a source with those cards got no answer. Answers had one token bucket for all askers. Half of it is now a reserve, of which a subnet gets a sixteenth (`AnswerBudget`).
- Through [a proxy](source-dials-floodfills.md), an attacker had twelve floodfills send that proxy 1.3 MB a second, and left before the answers came. That could fill the line of any card or guard.
  The proxy now charges the caller's subnet for all that arrives.
- A router signed every `SIGNED_CALL`, dozens to a packet, on its own thread. It now signs 500 a second for each subnet.

**The cost.** Sources in one subnet share 2 MB at each card, and then 8 KB a second, which is about one start in ten seconds (arithmetic). A proxy keeps 256 calls open instead of 1,024.

**What is left.** Many subnets can still use up a router's answers, and honest proxies count as many. [The threat model](../../docs/threats/floods.md) says so.

**What was run.** The three tests failed before. Nothing was run on real processes.

**Attacked.** By reading only. A few subnets cannot empty the reserve. A stranger in a source's own /16 can keep that subnet's bucket in debt at every card, and the source's calls are then ignored: a sibling of [the shared subnet](shared-subnet.md).
