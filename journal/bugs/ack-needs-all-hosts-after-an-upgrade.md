# An old ack that failed hid its messages from that connection

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anOldAckThatFailsHidesNothing
    Found by: a model testing the fixes to stored mail, at e714afb8

Keyed mail that bac96f4a had shown has no pins, so an old ack of it [needs all three hosts](liar-voids-stored-mail.md). Its hint said to wait for the messages, which never came.

**Cause.** An ack under a label of the router's hid its messages before its result was known.

**Fix.** They wait for the result, as under a reader's label, and are shown if it fails. That can hold up the reader's mail for as long as the ack takes.
