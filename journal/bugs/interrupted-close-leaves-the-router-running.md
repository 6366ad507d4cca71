# An interrupted `close` freed the folder while the embedded router still ran

    Status: fixed
    Test: EmbeddedRouterIT.anInterruptedCloseStillWaitsForTheRouterToStop
    Found by: a model testing b664abbb

A thread that owned an embedded router was interrupted, and try-with-resources closed the router. 2 of 9 next starts failed.

**The cause.** `Daemon.close` stopped waiting at the interrupt, and gave up the directory's lock. It did the same after 5 s on a slow machine, which is right only for a process that is about to exit.

**The cure.** It stops on a thread of its own, and the caller waits for that whether it is interrupted or not. An embedded router's threads get two minutes to end.

**The cost.** An interrupt no longer shortens `close`, which takes about 0.3 s.
