# A sweep erased records that another router's mail needed, and so lost a resend

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aSweepKeepsTheRecordsThatAnUnnoticedRoutersMailNeeds
    Found by: a model testing stored mail, at f14d457b

A resend is stored and detached at a second router, and an ack passes over it. Its original expires in the drop. The first router, which has listed nothing since, is sent an old ack and sweeps. The resend was never shown.

**Cause.** Records of keys stay while any waiting message may need them, but a run went by the mail that it remembered. It erased the record that the resend was detached, so the ack's note came to cover it.

**Fix.** A sweep asks the hosts for their oldest parcels, and erases no key unless all three answer. That costs a round trip an hour, and expired keys stay while a host is down.
