# After a break, a stream to a drop was confirmed and never shown

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aDropsStreamGoesOnAfterALetterIsLostThatItsSuccessorHadNotWaitedFor
    Found by: a model testing stored mail, at ca6302b1

A letter was lost with two disks. Its successor had been sent before its receipt, so could not say that it had had one. That letter waited, and so did all that were `stored` after the break.

**Cause.** Only a letter's direct successor could vouch for it.

**Fix.** A failure ends a stream. So any later letter vouches for it that says `previous_stored`, or was sent over 90 s after it. It costs one more scan from there.
