# A message that had been read stayed "stored"

    Findings: new
    Status: fixed
    Test: ChatTest.erasingAMessageDoesNotHideTheReceiptsOfThoseBeforeIt, OldChatTest.itStillOwesTheReceiptsOfWhatItHadRead
    Found by: a model testing the fixes, at 702b6021

**How it showed.** Ada erased the second of two texts. Ben read both and answered, and the first was not called received. Nor was what he had read before the upgrade.

**Cause.** [Receipts](received-though-discarded.md) name a range by its last message, which was gone. The upgrade made no ranges.

**Fix.** An erased message's number stays with its hash for 32 days, and the upgrade owes each sender receipts for their last eight. It cost nothing more.
