# A router that was running did not load the keys that a move brought

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aRouterThatRunsAlreadyLoadsTheKeysThatAMoveBrings
    Found by: a model testing stored mail, at f14d457b

It showed the resend of a message that had been acknowledged in the file.

**Cause.** Moved keys kept their old positions, and a run looks for new keys only in the last two hours.

**Fix.** They go to the start of the present hour. So a move that is tried again in a later hour stores them twice, until they expire.
