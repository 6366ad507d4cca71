# A file that was sent again could never be finished

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aResendOfWhatTheHostsStillHaveNeedsNoRoom
    Found by: a model testing the fixes to stored mail, at 95454d0f

Its reader acknowledged only whole files, and the repeats of its parts filled the quota.

**Cause.** [The first fix for a resend after a loss](resend-after-a-loss-is-swallowed.md) stored every resend of unread mail.

**Fix.** It is confirmed without that if two hosts now sign for the first copy.
After a restart that holds for each parcel that a later one names as its previous, since no run can make that void (`norAfterARestart`). The resend of a stream's last parcel is then still stored.
