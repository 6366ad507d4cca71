# A resend to a drop was erased, and its original expired first

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aResendOutlivesAnOriginalThatWasShownAndHasExpired
    Found by: a model testing the core, at bac96f4a

An unacknowledged message was gone some days before the `until` of its resend.

**Cause.** The resend was erased as a repeat. By [the rule for erasing](../decisions/erasing-only-by-acks.md) it now stays, and is shown once the other has expired.
