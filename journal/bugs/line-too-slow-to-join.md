# A router whose round trips take over 2.4 s cannot join

    Findings: new
    Status: open
    Test: SlowLineTest

On such a line a running router keeps its links, and carries messages. After a restart it is not reached until the line is faster, which breaks promise 4. Senders get explicit failures.

**How it shows.** Found by the author of [the cure for round trips of just over 2 s](slow-line-has-no-time.md), in virtual time: reached in 20 s with 2.3 s added, and not in 100 s with 2.5 s.

**Cause.** A dial is given up after 14 probes, or 2.5 s. Beyond 3 s, no answer is exact enough to set the clock either.

**To try.** Let dials last longer once a response has come for one that was given up. The search for stand-ins assumes that a dial is over within one of its rounds, so it would have to slow down too.
Beyond 3 s, a router would have to know its clock's error, and take that off the life of every lease set and deadline that it signs or checks.
