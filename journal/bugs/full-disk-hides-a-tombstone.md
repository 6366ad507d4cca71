# Acknowledged mail came again while the hosts could write nothing

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aHostThatHasMissedAnAckCannotUndoItWhileTheDisksAreFull
    Found by: MailSearchTest, seed 309963, at 9375eacc

One host has missed an ack, and the disks then fill to the last byte. That host still lists the parcel, and it was shown.

**Cause.** A reader writes back what only some hosts list, and learns of tombstones from the receipts. A host whose transaction fails calls every record of it absent.

**Fix.** If a host calls a written record absent, the reader asks again with a check, which writes nothing. That costs a round trip for such a page.
