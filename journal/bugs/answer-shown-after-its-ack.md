# An answer was shown after its ack, if another router had erased it first

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.anAnswerThatWasFetchedIsNotShownAfterAnAckThatFoundItErased
    Found by: a model testing stored mail, at f14d457b

**Cause.** The answer had been fetched, and waited for credit. An ack of a reader's label that finds nothing hides nothing, since it may mean an earlier stream.

**Fix.** It counts if the label's only recorded use is the stream that was fetched.
