# A mail file can keep an acknowledged message's text in its resend

    Findings: new
    Status: fixed
    Test: MailStoreTest.norInOneThatNoReaderHasReached, anAckLeavesNoTextInAResendThatAReaderHasGonePast
    Found by: a model testing stored mail, at f14d457b

After a restart, a mailbox with one copy stores a resend whose original is deep in its backlog. If the resend shared a parcel with unread messages, its text stayed in the file until those were acknowledged.

**Mended for what a reader has reached.** The original's ack erases the data of such a resend, and one that a reader reaches later is erased then.

**What is left.** A resend that no reader has reached keeps its text meanwhile. To find it, the first ack of each run would have to wait for the whole file to be read, or the file would need an index of keys. Neither was built.

**Fixed** by [mail as facts](../decisions/mail-as-facts.md). A run indexes its file's letters as it starts, and an ack of a key sweeps all its copies before the reply.
