# A reader that was behind was shown the resend of what another had acknowledged

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aReaderThatIsBehindIsNotShownTheResendOfWhatAnotherHasAcknowledged
    Found by: a model testing stored mail, at f14d457b

**Cause.** A pinned copy that had gone was taken to be void or expired, so the resend was chosen in its place.

**Fix.** The run first fetches the keys again, which an ack writes before it erases. That costs a round trip in that case.
