# After a long suspend, a sleeping router's streams to drops had a clock that stood still

    Status: fixed
    Test: SleepTest.aClockThatWasTakenBeforeALongAbsenceGoesOnAfterIt
    Found by: a model testing b664abbb

**How it showed.** After one suspend of two hours, a later message that met a second suspend was stored over 600 s after its acceptance, where it should have failed on waking. Idle streams stayed open for 20 days.

**Cause.** After an hour away, a sleeping router replaces its inner router, and with it the clock. The outbox and a mailbox's binding had kept the first one.

**Fix.** `SleepingRouter.clock()` gives one object for good, which follows the inner router. Asking anew at each use would have mended only today's callers.

**Cost.** None.
