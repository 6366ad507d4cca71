# While a host was silent, a resend took the place of a letter that had been shown

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aPinnedLetterThatOnlyOneAnsweringHostHasIsNotReplacedByItsResend
    Found by: MailSearchTest, seed 318408, at 9375eacc

A keyed letter is pinned and shown. One of its two hosts falls silent before the third has copied it. Another router chose the resend and detached the letter, so the first reader's ack of a later message no longer named it, and the resend came after that ack.

**Cause.** One host's word must not hide a resend, so a letter counted as stored only if two said so.

**Fix.** A host that alone claims the letter is asked for it, and it is written back, as a parcel is. It counts if two hosts then have it. That costs two round trips in that case.
