# A restored or salvaged file calls acknowledged mail lost

    Findings: new
    Status: fixed
    Test: ErasedMailTest.aSalvageThatLosesOnlyAnAckLeavesNoGap, norDoesABackupOfB664abbb, butItsSalvageDoes, DrawnFileStoriesTest
    Found by: a model testing 1c967a92c (the salvage), and one testing ddc8b6ed6 (the backup)

**How it showed.** A message had `gap`, though all before it had been read. That followed a salvage that had lost only acks, or the restore of a backup that b664abbb had written.

**Cause.** In a file that had ever been restored, any predecessor that was neither stored nor under an ack counted as lost. But the ack may be what is missing.

**Cure.** The stamp that a file writes with each change now has the XOR of its parcels' ids' hashes. If a start finds that right, no parcel has been lost, so one that is missing was acknowledged. A file with no such sum has lost none unless it had been restored before, or its damaged copy lies beside it.

Writing each ack twice would put both on one page. Marking the successor when a parcel is erased would write each parcel twice. The damaged file's own index could lack the same rows.

**What it costs.** A look-up of each parcel that is written or erased. A start reads the parcels' ids once more. Once a file has lost mail, or its stamp, a missing ack still looks like a gap, until the file is opened empty.
