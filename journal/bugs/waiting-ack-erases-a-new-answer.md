# An old ack that waited for the hosts erased a new answer with its label

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anOldAckThatWaitsDoesNotComeToMeanANewStreamWithItsLabel
    Found by: MailSearchTest, seed 306369, at 9375eacc

A reader repeats an earlier connection's `ack` of label 2. While that waits for the hosts, the reader opens its own stream 2, and is shown the `stored` answer. The old ack then erased that answer.

**Cause.** An ack means what its connection has been shown, and that was looked up only when the ack was carried out. Mail was held back meanwhile, but only if marked `again`, and only until the ack's reply, which after 52 s is a failure though the ack is still queued.

**Fix.** Nothing is shown under a label while an ack of something unseen on it is queued. So the lookup gives what it would have given when the ack came.

**Cost.** New mail on that stream, and what is behind it, waits for such an ack too. An ack of what this connection was shown holds nothing back.
