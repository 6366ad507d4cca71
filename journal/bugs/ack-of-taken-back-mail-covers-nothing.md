# At the router that had taken a message back, its ack did not cover those before it

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anAckOfAMessageThatItsWriterTookBackCoversThoseBeforeIt
    Found by: MailSearchTest, seeds 305807, 315532 and 318858, at 9375eacc

A second router shows a stream, and its writer then takes back the last parcel, whose receipts came too late. The reader's ack of that last message, sent at the writer, succeeded. The earlier messages came again.

**Cause.** A run erases its own mail only as far as it has shown that, unless it finds the ack's message, which another router may then have shown. A message that is taken back cannot be found.

**Fix.** A run remembers how far its failed parcels went, on its last 4,096 such streams, and those count as found.
