# With a third of the CPU that they need, routers accept messages and let them time out

    Findings: K54, K32
    Status: open
    Test: RebuildStormTest.withAThirdOfTheCpuThatTheyNeedTheyRefuseMoreThanTheyLetTimeOut (expected to fail)
    Found by: a model mending the collapse, at bac96f4a with that cure

**How it showed.** `starved/busy-cores` with no kills, and `cores_left` 0.14 for 120 s, simulated on two seeds: 3,458 and 2,210 messages timed out, and only 42 and 5 were refused.
No reserved cell was dropped and no build went unanswered. Messages that were sent a minute after the cores came back all arrived.

**Cause, from reading.** `Admission` refuses by the rate of congestion windows, and only a relay's report shrinks those. Nobody reports the queue for a processor. Lateness lengthens timeouts and holds back some new streams, but open ones go on being accepted.

**Not tried.** A hop could report its next neighbour's delay as a queue. Or `Admission` could hold back every message while nothing at all arrives.

**Overloaded lines may do the same.** At 74be81d3, one of `LastingOverloadTest`'s four draws had 8 of a destination's 103 messages time out. It passes without e51c8f90, which was taken back, and also without bc08ae79 instead.
Both change the draws, so the fault is probably older, and only not drawn now. It was not traced.
