# Acknowledged mail comes again, with no data

    Findings: new
    Status: fixed
    Test: ErasedMailTest.anAckAfterTheFloorWasRaisedIsNotBelowIt, norIsMailAfterTheClockHasGoneBack
    Found by: a model testing b664abbb

**How it showed.** With one copy, an ack that came while the floor was being raised got its reply, and was then deleted. If it covered part of a parcel, those messages came again after a restart, empty.

**Cause.** An empty file's floor was the present, which is above the epoch in which its run went on storing. Acks are dated by that epoch, so the loop that erases old facts took new ones too.

**Cure.** Before it raises its floor, a file begins a new epoch there, between two batches. The epoch is in its stamp, so a clock that goes back cannot store below the floor either. Holding the floor at the open epoch would also do, but an idle file would then never forget a key.
[An erased message is now marked](salvage-shows-empty-messages.md), so a lost ack no longer brings it back.

The tester's script cannot tell any more. Its first try is clean, and its second sends a burst just after a restart, gets `peer_restarted`, and does not try again. b664abbb answers such a burst in the same way. With one retried message before the burst, all three tries are clean.

**What it costs.** Raising the floor waits for the batch that is being stored. A file in which b664abbb has already lost such an ack still shows those messages once more: nothing in it tells them from empty ones.
