# A network time in 1970 put a floodfill into an endless loop

    Findings: F4
    Status: fixed
    Test: EarlyTimeTest, NetworkClockTest, TimersTest

**How it showed.** Most of a starting floodfill's first time samples were near 0, from liars or from machines whose clocks were
never set. It never finished its turn, and filled its heap with `REGISTER` frames.

**Cause.** A synchronised router reissues its router info until that has a date, and a time under 2^32 ms is not a date. Each
reissue changed the table, which asked for another in the same turn.

**Fix.** `NetworkClock` discards times outside the years 2020 to 2200, so a synchronised time is always a date. That also keeps
sums of times from overflowing, and machines with unset clocks no longer outvote the others. For loops that nobody has found
yet, `Timers.run` throws after 100,000 actions, plus 16 for each that was waiting. A router that stops is restarted; one that spins is not.

**Cost.** A network in which fewer than three subnets know the year never gets the time.

**Rerun.** `EarlyTimeTest`, in virtual time. It was not run on real processes.

**Attacked.** Whole networks were started 10 s before 2020, and just before 2038, 2106 and 2200. None looped or threw. From February 2106 no message is
delivered, though the clock accepts such times: a message's deadline is 32 bits of seconds. In 36 tests of floods, crowds and overload the longest turn
had 3,214 actions, so none came near the guard in `Timers.run`. The daemon's own timers were not measured.
