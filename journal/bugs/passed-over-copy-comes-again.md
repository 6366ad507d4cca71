# A resent message can be shown after an ack that passed over it

    Findings: C5
    Status: fixed
    Test: HostedMailTest.aCopyThatAnotherRouterHidIsNotShownAfterItsOwnReadersAck
    Found by: MailSearchTest, at ea8e2c4c

A keyed message has two stored copies, and two runs have each chosen another. A reader that was shown one acknowledges a *later* message of its stream, on another connection. The next connection is shown the message, marked `again`. Nothing is lost.

**Cause.** That ack is the same as one from a reader for whom this copy was hidden, and who has not dealt with the other. By [the rule for erasing](../decisions/erasing-only-by-acks.md) the doubt is settled against the loss.
It showed in 2 of 300 seeds of the search.

**Fix.** [All runs agree on the copy before any shows it](../decisions/what-an-ack-names.md), so the two acks are no longer alike. The search's exception is gone. It costs keyed mail a round trip.

**The rest of C5.** Readers that are connected at the same time may each be shown a message, and one hostile host may withhold an ack while the other signer is silent. The socket's page and the drops' protocol say both.
