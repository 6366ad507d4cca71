# One tunnel's dials took a router's whole thread

    Findings: E3
    Status: fixed
    Test: StrangersLoadTest

**How it showed.** With 3.9 Mbit/s of posts, each for a new port, a real router used a whole core, and an honest ping took 20 s.

**Cause.** A dial takes three scalar multiplications, a cell can ask for 21, and nothing limited their rate.

**Fix.** `DialLimiter` allows endpoints 500 dials a second. Beyond that, neighbouring subnets take turns, and so do the tunnels of each. A cell that waits keeps its credit, which slows its sender.
`Links` looks for room before the cryptography, and a full table evicts the oldest unanswered dials.

A floodfill's answers are not limited again. Each follows a request, and it serves at most 3,000 of those a second.

**Cost.** A relay's tunnels together reach at most 500 new routers a second, after a burst of 1,000. A datagram for an open link waits behind its own tunnel's dials.

**Rerun.** The attack on a real router: 21 to 28% of a core, and every honest ping answered, the slowest in 93 ms.

**Attacked.** The attack ran eight times in [the siege](../../verify/harness/README.md), beside five others, and the router's site served every visit. The dials that a floodfill's answers cause were not tried.
