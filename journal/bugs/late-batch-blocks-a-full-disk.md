# After a stalled sync on a full disk, a mailbox refused all mail

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by the second reader of [the cure for a late batch](late-batch-outlives-an-error.md), on real processes. Mail had once filled a disk, and had been read. The sync of 600 messages of 2,100 bytes then hung for 65 s.
Every later message got `peer_full`, although the reader had acknowledged all that it was shown: two runs of two. After a stall of 5 s, mail was delivered. That broke R26 and R46.

**Cause.** That cure stores nothing until the late batch is deleted, which was one transaction. The batch had reused free pages, which needs no journal. Erasing them does, and the file never gives room back to the disk.

**Fix.** If the deletion fails, it is tried in steps a sixteenth as long, down to one message. The newest go first, each with its key, so a crash between steps leaves no gap, and no key that would confirm a message that is gone.

**Tests.** `aLateBatchIsUndoneOnADiskWithLittleRoomForAJournal` and `anUndoThatIsCutShortLeavesNoGapAndEachMessageWithItsKey` fail without the cure.

**Rerun.** In two runs new mail was delivered, and nothing of the late batch was shown.

**Cost.** While the disk fails every write, each attempt is a few transactions, and not one.

**Attacked.** The case above was run once more on real processes: new mail was delivered, and nothing of the late batch was shown. By reading, a step may be repeated after a commit that failed but took effect, and a batch of only repeated keys ends in one step. Nothing was found.
