# A host that found damage after a crash kept a batch that may have been late

    Findings: K10
    Status: fixed
    Test: WriterTest.aHostThatIsKilledBeforeItHasLookedAtTheClockKeepsNothingOfThatWrite
    Found by: a model reading the code, at bac96f4a

**Cause.** Salvaging read the rows, and not [the list of provisional ones](hosts-keep-a-late-batch.md).

**Fix.** It reads that list, which has a checksum, and leaves its rows out. That costs nothing. If the damage is in the list itself, the rows stay, and only a mailbox's closing keeps them from a reader.
