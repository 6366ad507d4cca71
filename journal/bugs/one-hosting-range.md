# Home relays fill up while a range of servers stands idle

    Findings: new
    Status: fixed
    Test: RoomShortageTest, NearlyFullRelaysTest, HostingRangesTest, SimulationTest
    Found by: a model reviewing 4498513b

**How it showed.** With no fault, 4% to 82% of the messages of 200 simulated routers failed, when two thirds of the relays shared one /16.

**Cause.** A range counts as one relay, and takes one hop of a path at most. The homes must hold the rest, and each held 512 tunnels. Pools that came first kept two each way, and second pools that came late had none. Their messages were accepted, and timed out.

**Partly fixed.** A destination that keeps finding no room makes do with one tunnel each way (`RoomShortage`), and inner hops no longer reserve an endpoint's memory. Failed, of about 10,500, one run each:

| each row adds to the last | seed 2 | 4 | 6 | others |
| --- | --- | --- | --- | --- |
| as it was | 4,109 | 8,635 | | |
| tunnels are given back, and a second pool in use has priority | 243 | 1,046 | | |
| 808 inner hops in place of 512 | 0 | 44 | | |
| a pool that cannot publish through one tunnel keeps two | | 2 | 25 | 0 on 1, 3, 5, 7 |
| a starved pool makes its router's others give back outbound tunnels | 0 | 0 | 0 | 0 on 8, 9 |

Why one tunnel could not publish was not found. With 800 routers none failed on seed 2, but the p99 was 6.7 s; with 200 it is 2.4 to 6.7 s. With a third of the range cut off for three minutes, 24 and 0 of 30,000 failed, on seeds 11 and 12.

**Then** a relay kept its last quarter for tunnels that are needed, and the fault search drew ranges: see [the decision](../decisions/room-for-tunnels.md). On three new seeds none fails at 200 or 800 routers, also with that cut.
With 60 routers of which a quarter are floodfills, none fails where the relays span four subnets or more.

**What is left.** Seed 1 of that size has [only three subnets](three-relays.md#three-subnets-however-many-relays), and too little room for all its addresses. A pool that has been refused its only tunnel accepts no message, so most of those that fail there are refused with `no_capacity`, and no promise is broken.
