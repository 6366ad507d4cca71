# Six subnets among fifty set every clock

    Findings: F7
    Status: fixed
    Test: ClockQuorumTest

**How it showed.** A stranger announced floodfills in six subnets. The promoted floodfills stepped down, and after 70 minutes all 40
honest routers were synchronised and 50 s wrong.

**Cause.** A router asked floodfills first, and relays only if there were too few. Anyone can be a floodfill, and the stranger had six of ten.

**Fix.** `TimeSources` draws evenly from all listed subnets, of relays and floodfills alike. Before its initial sync a router asks only
its saved and bootstrap peers, and no longer floodfills that the first of them named. The test now has eight subnets too.

A sibling: under 27 subnets, any three set the clock if the others were silent, which whoever controls the router's line can arrange.
It now takes a third of the counted subnets, which is nine at 27.

I did not change when promoted floodfills step down. The time no longer depends on it.

**Cost.** More pings go to routers that have left, since lists drop those later than the table does. A router with fewer than nine contact
cards has the time one or two round trips later.

**Rerun.** The tests, in virtual time. It was not run on real processes.

**Attacked.** By reading. No way was found to weigh a subnet twice, or to set the time with under a third of them. [Two peers could confirm an old time](two-peers-confirm-a-wrong-time.md), which is mended.
