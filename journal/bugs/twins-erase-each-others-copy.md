# Two routers each erased the other's copy of a message

    Findings: new
    Status: fixed
    Test: HostedMailTest.twoRoutersDoNotEachEraseTheOthersCopyOfAMessage
    Found by: a model testing stored mail, at bac96f4a

A keyed message was stored through one router, and its resend through another. With two `stored` receipts and no ack, it was gone.

**Cause.** Each run took its own copy for the original, and erased the other as a repeat.

**Fix.** By [the rule for erasing](../decisions/erasing-only-by-acks.md), a repeat is only hidden. It takes room until a copy is acknowledged.
