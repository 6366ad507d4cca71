# With one host down, a stream whose start had been compacted hid all mail

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aStreamWhoseStartIsBelowTheFloorIsShownWhileAHostIsDown
    Found by: a model testing the fixes to stored mail, at 95454d0f

**Cause.** [The check for holes](twin-reader-skips-a-message.md) took only a tombstone as proof of an erasure, and a floor erases those after two days. So the reader waited for the third host.

**Fix.** The signed floor is proof too. That costs one more round trip in this case.
