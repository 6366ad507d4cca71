# A reader that came during a refused deletion was not shown the oldest mail

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.aReaderBehindARefusedDeletionIsShownAll
    Found by: a model testing stored mail, at ca6302b1

`open` was pipelined behind `delete_mailbox`. The reader was shown only later messages, and its ack erased the earlier ones unseen.

**Cause.** The deletion looks for mail with a pass of its own, and parcels keep the mark of the latest pass. Nothing kept a reader from beginning an earlier one meanwhile.

**Fix.** `open` waits for a deletion that is at work, which also keeps the requests in order. The search now pipelines them too. It costs that wait.

A tester then showed two faults of that wait. The `open` had been planned before it, so could not choose `one_copy`. And with two hosts down it waited past its 40 s. It is now planned afterwards, and shares the deletion's failure if the hosts are silent for 40 s.
