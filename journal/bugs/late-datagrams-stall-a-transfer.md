# A fast transfer stands still for seconds, though nothing was lost

    Status: fixed
    Test: ReorderedTransferTest.aDatagramThatTenThousandHaveOvertakenIsTakenOnce

Found by a model that traced simulated transfers of 200 MB, which took 26 to 47 s.

**Cause.** The receiver dropped a datagram that 7,168 others had overtaken. At 100 Mbit/s that is 0.7 s, and the queues of two routes can differ by more. All later messages waited behind it until it had timed out.

**Cure.** A stream that brings a transfer remembers 32,768 counters, which is more than it can have in flight. That costs it 3.2 kB. [The decision](../decisions/byte-streams-in-one-flight.md) has the figures.
