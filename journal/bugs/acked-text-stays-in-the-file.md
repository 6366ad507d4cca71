# A mail file can keep an acknowledged message's text in its resend

    Findings: new
    Status: fixed
    Test: MailStoreTest.norInOneThatNoReaderHasReached, anAckLeavesNoTextInAResendThatAReaderHasGonePast
    Found by: a model testing stored mail, at f14d457b

After a restart, a mailbox with one copy stores a resend whose original is deep in its backlog. If the resend shared a parcel with unread messages, its text stayed in the file until those were acknowledged.

**Mended for what a reader has reached.** The original's ack erases the data of such a resend, and one that a reader reaches later is erased then.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). A run meets all of its file's letters at its start, and an ack that makes a key done waits for that. The file is then swept before the reply.
