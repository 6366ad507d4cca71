# A simulated router whose socket is behind loses the time

    Findings: new
    Status: fixed
    Test: SlowThreadTest
    Found by: a model testing b664abbb

**How it showed.** A simulated router whose socket was over half a second behind sent no receipt for 10 to 15 s. Real routers do not do that. Earlier simulations of a full thread may include it.

**The cause.** The simulator gives a router each packet that needs no turn of its own at the time of its arrival. In a backlog that time is before the last turn. The router's monotonic clock does not go back, so the wall clock seemed to have been stepped.

**The cure.** No packet is heard earlier than the last turn. The test makes the backlog with the scenario event `slow`, which was added to reproduce [the hot address](hot-addresses-fall-behind.md).
