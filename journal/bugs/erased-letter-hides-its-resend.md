# A run that had erased an expired letter hid its resend until it was restarted

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aRunThatHasErasedAnExpiredLetterShowsItsResendToTheNextReader
    Found by: MailSearchTest, seed 305643, at 9375eacc

An ack that passes over an expired letter erases it and [records no key](ack-beyond-a-gap-erases-a-resend.md), so that its resend is shown. That run never showed it, and `delete_mailbox` found the mailbox empty.

**Cause.** A parcel that the run had erased counted as stored, for every later reader, so its pin still won.

**Fix.** It counts as stored only for a reader that had met it, who must not be shown the message twice.
