# Among three to five relays, a hop refused builds with most of its room free

    Findings: new
    Status: fixed
    Test: TunnelAdmissionTest.theFewSubnetsThatCanPrecedeAHopInASmallNetworkMayFillIt; scenarios/regressions/2858.json
    Found by: a model running the fault search, at ca6302b1

**How it showed.** `sim --explore --seed 2858 --redrawn 1` missed promise 4. Three relays were left, and a router behind NAT restarted. Neither of its destinations ever published.

**Cause.** Every path of that router had the same middle hop, with a line of 1 Mbit/s, which declined over 400 of its builds for the guard's quota.
A neighbour's quota rises from a quarter to a half as a network shrinks to six subnets, since fewer can precede a hop. Below six it fell back to a quarter, where still fewer can.

**Fix.** It stays at a half down to three subnets. The two destinations are reached after 10 and 11 s. In [the plan of seed 152106326](last-search-misses-restarts.md), with four relays, the slowest restart fell from 43.9 to 27.9 s.
Giving one neighbour the whole was no faster in the first plan, and would let it shut all others out. The fault search then passed 160 seeds from 7400000, with 16 redrawn plans.

**Cost.** In such a network, two hostile subnets can reserve all of a relay, as they can among six to eight. It took four.

Most messages of that plan still fail after the deaths, since [destinations on the three relays themselves cannot be reached](three-relays.md).

**It may also starve a light user.** Six real relays of 256 kbit/s shrank to four, under two routers with more destinations than fitted. From 35 s later, another pair delivered nothing for 20 s in four runs of seven, against one of seven at f14d457b.
No restart was in time with either. So few runs do not settle it. The fix stays, since the old fault broke promise 4 where there was room.
