# On machines whose cores stay full, some outcomes came after 60 s

    Findings: new
    Status: open
    Test: RouterLoopTest

This breaks promise 1's time limit. In [a run of 446 real routers](../measurements/forty-thousand-real.md) that collapsed, 32 of 87,802 messages had their outcomes late. The ten that the report lists were `unknown` timeouts,
which came 61 to 63 s after they were accepted.

Those ten were at four routers. Each reported all of its late failures in one millisecond, so it had run no timer for 9 to 11 s, and a router leaves itself 8. All four stalls ended within 3 s of each other.
The driver was never more than 0.4 s late.

**Cause.** A full collection or a sync was guessed first. But router 319's history shows builds ending throughout its stall, which takes packets, while for ten seconds it started none and sent nothing. So it was inside one turn, reading.
A new backlog is read to its end before any timer runs, up to 64 batches. That is 0.4 s of work for a young process, and it had a 25th of a core.

**That part is mended:** the reading also ends after 2 s.

**But it was not all.** In a second run, on slower machines, there were 43 violations. The six that were read came after 60.4 to 63.0 s, at five routers, and at different times. They were not traced.
A turn's timers have no bound in time either, and nor has a collection.
