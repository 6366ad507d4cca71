# After a restart, some destinations waited for a tunnel while others had several

    Findings: A7
    Status: open
    Test: ShortOfCpuTest, PacingTest

A restart can take over 45 s when the routers are starved of CPU during a surge, so that relays refuse most builds. It took up to 74 s with twenty routers on one busy core.

**Cause.** The router reopened 15 destinations at once, and relays refused 7 builds in 10. The address under test was ready at 57 s, when ten others had long had tunnels. The JVM's start and joining took 18 s of that.

**What was done.** `BuildPriority`: for up to 45 s while one of a router's pools has no tunnel in some direction, the others build only until they have one each way. docs/promises.md now says that promise 4 needs CPU.

**Cost.** Destinations that open together get their second tunnels a round trip later, and their first without a parallel try.

**Why it is open.** It did not cure the real case. Twenty real routers on one core, once each: the slowest restart took 74 s before, and 72 s with this change. Where the time now goes was not traced. The sender's side of it is K1.

**On two cores too.** At 15a2d0e4, [the check of the promises](promise-checks.md) broke R42 in the plan `two-cores`, seed 7106: one of eight addresses took 56 s.
