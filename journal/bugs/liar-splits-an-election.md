# A hostile host, a silent one and an old ack can lose a keyed message that was sent twice

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.evenIfAnotherRouterPinsThatCopyMeanwhile
    Found by: a model reading its own fix, at 1a36c1e0

One router pins a message and detaches its resend, and its reader goes past the resend. A host signs for both records and then denies them, and the other signer falls silent before the third has copied them.
A second router therefore pins the resend. The first reader's ack, on a later connection, now names that, and both copies are erased unacknowledged.

**Cause.** Paxos on two of three hosts does not bear a liar. [The guard](liar-voids-stored-mail.md) asks all three only about a copy with no pin.

**Tried.** In `Election.requireRecordOf`, trust only a pin of this run's own. The test then passes, and so do the other fixed stories. It was not kept, for two reasons that are from reading.
While any one host is down, every ack that passes over keyed mail would fail after a restart, until that mail is shown again. And the loss remains if the old ack goes to the router that pinned the resend.

**Left to try.** Such an ack could write only a note, and leave the keys and the erasure until all three hosts have answered. Its mail would keep its room meanwhile.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md), much as proposed. An ack that only passes a keyed message makes it done once all three hosts have listed their skips. No ballot comes into that.
