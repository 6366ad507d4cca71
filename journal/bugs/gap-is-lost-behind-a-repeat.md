# A gap was not told if only a repeat followed it

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aGapIsToldToEveryReaderAlsoIfOnlyARepeatFollowsIt
    Found by: a model testing the core, at bac96f4a

**Cause.** `gap` was put on the first message shown of one letter, which had none to show.

**Fix.** It goes to the stream's next message, and that letter stays until this is acknowledged.
