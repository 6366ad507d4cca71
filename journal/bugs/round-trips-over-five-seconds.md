# A router whose round trips take over 5 s does not come back after a restart

    Findings: W23
    Status: open
    Test: SlowLineTest.andIfARoundTripTakesOverFiveSeconds (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** With 5.2 s added to its line, a restarted relay's destination is not reached within 45 s.

**Cause.** [The clock takes no answer that took over 5 s](line-too-slow-to-join.md), and a router that is unsure of the time does not publish.

Some round trip is too long for any design to meet 45 s. Nobody has shown that 5 s is, and nothing requires that such a router never joins.

**Not tried.** The clock's excess error is already taken off each freshness signature and deadline, up to 1 s. A larger excess would leave shorter signatures, which must be renewed more often on the same slow line.
