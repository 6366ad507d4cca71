# After a salvage, acknowledged messages come again as empty ones

    Findings: new
    Status: fixed
    Test: ErasedMailTest.anErasedMessageIsNotShownWhenItsAckIsLost, norIsAnErasedRepeatBehindUnreadMail
    Found by: a model testing b664abbb

**How it showed.** Part of a parcel was acknowledged, and damage took the record of that ack. After `salvage` the reader got those messages again, with no data, under their sender's name.

**Cause.** An erased message was written as an empty one, and only another record told the two apart.

**Cure.** The parcel marks it, under a version of its own, and the planner never shows it. A mark also stands in for the ack or the done key, so the parcel is still erased once the rest is read.
The first sweep of a file of b664abbb marks what that release erased.

**What it costs.** Nothing in size. A file that b664abbb left with such damage, and that no later release has swept, still shows them: nothing in it tells them from empty ones.
