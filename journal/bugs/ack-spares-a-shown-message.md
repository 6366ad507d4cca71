# After a restart a resend took the place of a message that had been shown, and outlived its ack

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aResendByAddressDoesNotTakeThePlaceOfALetterThatWasShown
    Found by: a model testing the fixes to stored mail, at a055e468

A drop's keyed message was shown, and then resent by address. After a restart the resend was shown, and an ack behind the first spared both.

**Cause.** Nothing recorded which copy had been shown until a repeat was met.

**Fix.** A keyed message that has no ack after a quarter of a second is pinned, beside the reading. That is one more short write for a reader that is slower, and tells hosts when it reads. A revoked token's pins may take only half of its slack, so that acks still fit.

A kill before that write, or two readers at once, [could still bring this about](passed-over-copy-comes-again.md), so a message is now pinned before it is shown.
