# One address took a router's line with many links

    Findings: E4
    Status: fixed
    Test: SilencingTest, PacingTest, TunnelAdmissionTest

**How it showed.** A stranger left one signal unacknowledged on each of 16,000 links. Acks for honest neighbours then took 6 to 10 s, and 55 of 60 messages to the router's destination failed.

**Cause.** The uplink served links in turn, and one address may have thousands.

**Fix.** Subnets take turns, and the links of each share its turn (`GroupedFairQueue`). Links that are not validated have 16 turns among them, since their addresses may be forged.
A closed link leaves the queues at once.

**Siblings.** The three classes of frames had the same fault, and have the same cure. And one neighbour could use all 200 build requests that a relay reads in a second, so that all others were declined.
The last quarter of that burst is now for subnets that ask under ten times a second.

**Cost.** Honest routers in one subnet share one turn when the line is full.

**Rerun.** The review's cases, in virtual time. There was none on real processes.

**Attacked.** The turns by subnet held, by reading. A stranger could still [take one honest link's turn](builds-starve-a-link.md) with builds, and [push newcomers out of the table](newcomers-evicted-first.md). Both are mended.
