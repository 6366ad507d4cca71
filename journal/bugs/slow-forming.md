# A new network took 40 s to form

    Findings: new
    Status: fixed
    Test: GuardSetTest

**How it showed.** In `sim scenarios/everyday.json --routers 400 --duration 10 --seed 2701 --crypto stand-in`, the p99 of the time until a destination was ready rose from 9 s to 37 s, and the slowest took 41 s.

**Cause.** In the first seconds only the floodfills are known, so they are everyone's guards, and are soon full. Since [guards keep their places](herding-to-new-guards.md), a router asked the same six until its paths were drawn again, half a minute later. Other relays had been listed since 7 s.

**Fix.** When all of its guards refuse, a router drops at once those that the second draw would drop: floodfills that it drew in this run, while it knew no others. That gives nobody a further draw. A source or a desk keeps its guards, as before.

**Cost.** Such a router draws its guards from an earlier and shorter list.

**Rerun,** simulated: the p99 is 14.6 s and the slowest 15.8 s; with seed 2702, 11.8 and 14 s. The rest of the rise was not traced; there are twice as many tunnels to build.

**The test was seen to fail** with the early drop taken out: `provisionalGuardsThatAllRefuseAreNotWaitedForOnceOthersAreListed`.
