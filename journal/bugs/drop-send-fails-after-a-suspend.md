# A message to a drop was charged with a suspend that had ended

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aSuspendThatHadEndedIsNotChargedToAMessage
    Found by: a model testing the core, at bac96f4a

It failed with `timeout` after a few seconds, when the network's time caught up.

**Fix.** If the time was uncertain at its acceptance, its age is at most the monotonic time and the wall clock's jumps since.
