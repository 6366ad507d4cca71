# After a salvage, the message behind a lost one has no gap

    Findings: new
    Status: fixed
    Test: ErasedMailTest.aMessageThatIsLostAfterTheFloorWasRaisedLeavesAGap, alsoBelowAFloorThatIsTooHigh
    Found by: a model testing b664abbb

**How it showed.** If the mailbox had been read empty once in that hour, and damage then took a parcel, the next message came without `gap`.

**Cause.** An empty file's floor was the present, which is above the epoch in which its run went on storing. A predecessor below the floor counts as acknowledged.

**Cure.** [No record is stored below the floor](acked-mail-comes-again-empty.md). For the files that b664abbb wrote, a start takes the floor to be no higher than the oldest parcel.

**What it costs.** One more page is read at each start.
