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

**Traced.** A third run logged each turn of over 2.5 s, and every safepoint. Of 1,290 such turns on the two fullest machines, the 24 longest took 5 to 8.2 s, and each had spent 4 to 7.4 s reading, mostly one or two batches.
The limit was looked at only between batches of 128 packets, and a batch could hold several lists of relays, [at 10 to 25 ms of CPU each](../decisions/lists-in-an-outage.md). A timer that fell due early in such a turn also had to wait through the next.
Collections were not the cause: the longest took 2.2 s.

**A first cure.** The clock is read after every packet. Once a turn has lasted 1 s, time advances, timers run, and the rest of the batch belongs to a new turn. A process that gets no CPU at all for 8 s is still frozen, as promise 1 says.

**That cure had a fault of its own.** In [the collapse of 40,000 routers](../measurements/forty-thousand-real.md#the-run), 106 of 7.1 million outcomes came after 60 s, the last at 67.8. And 119 sends waited over 60 s to be accepted or rejected, one for 150. Some of those were excused, and the checker counted 150 violations.
Router 22762 had a fiftieth of a core. It ran timers every second, but answered its application only at 206, 242 and 291 s. The timers ran in the middle of the batch, and when they took a second themselves, they ran again after every packet. Applications' sockets were served only after the batch.

**Now the turn really ends.** The rest of the batch is copied, and read after the sockets and tasks have been served (`applicationsAreServedInTheMiddleOfASlowBatchAndNoPacketIsLost`).

It stays open, since two cures have looked complete and were not, and this one has not been through such a collapse. Only that one router was traced.
