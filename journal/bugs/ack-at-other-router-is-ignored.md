# An ack of mail that another router had shown was answered, and erased nothing

    Findings: new
    Status: fixed
    Test: HostedMailTest.anAckFindsWhatAnotherRouterHasStoredSinceThisOneLooked
    Found by: a model testing stored mail, at bac96f4a

**Cause.** A run searched for an ack's message only until it had once listed all mail.

**Fix.** `AckSearch` lists afresh for an ack that reaches no known message, unless this run has carried it out before. An ack with too high a `seq` so costs a listing of the mailbox.

**What is left.** An ack under a reader's own label is still passed over if this run stored the message and has never shown it. It may be a late ack of an earlier stream with that label.
