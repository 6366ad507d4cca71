# Salvaging a mailbox with one copy can leave a gap

    Findings: K2
    Status: no fix is possible
    Test: MailStoreTest.salvagingLeavesNoGap (expected to fail), theReaderIsToldOfThatGap
    Found by: a model reading the code, at bac96f4a

**What was tried.** In [300 torn copies](torn-mailbox-copy.md), 128 lacked a confirmed message in every page. No reader of the file can bring that back.

[One damaged index](damaged-index-stops-a-mailbox.md) is now mended unasked.

An online backup command would prevent torn copies. It is a feature, and was not built. A mailbox with hosts needs no backup.

**A second model reading it, at eb417c2d,** agrees that no fix is left. A second copy of each parcel in the same file would pass the test, at twice the room, but a torn copy lacks both. To drop what follows the gap would lose confirmed mail that is intact.

**A second reader agrees that no fix is left.** The test overwrites the only copy of a message's bytes, so only a second copy could pass it, which is what hosts are.
The loss is not silent. At ca6302b1, of 100 mailboxes with a flipped bit, a zeroed sector or a stale page, 13 lost mail, and each of those had a new `unbroken_since`.

**The reader is now told where.** A file's parcels name their predecessors, so the message behind a lost one has `gap`. That cannot show the loss of a stream's last parcel, or of one that an earlier release stored before its successor. `restored` still warns of those.

**Read again, for torn copies.** No program can mend one afterwards, so the verdict holds. That they arise at all is not forced: it lasts as long as the only sound way to copy the file is to stop its router.
