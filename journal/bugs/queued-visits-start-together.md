# Two commands that waited out the same visit began together

    Findings: queued-visits-start-together
    Status: fixed
    Test: VisitGapTest.ofTwoWhoseWaitsEndTogetherOnlyTheLastToSaySoBegins
    Found by: a model testing the operators' tools, at f14d457b

**Cause.** Each said that it was on a visit only once its router had started. Both waits ended in the same instant, and both found the way free.

**Fix.** Fischer's mutual exclusion: a program writes its mark first, and begins only if that is still the newest a second later. The other waits for that visit's end, and ten minutes.

**Cost.** One second for each visit. A start that fails, as with no socket, now counts as a visit too.
