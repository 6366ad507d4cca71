# A message to a drop had its outcome 49 s after its machine woke

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aMessageFailsOnWakingFromALongSuspendAlsoWithNoLine
    Found by: a model testing the core, at bac96f4a

**Cause.** Only the network's time showed a suspend, and with no line that stood still too.

**Fix.** The wall clock's jumps count from when the router takes them for a suspend, as on other streams.
