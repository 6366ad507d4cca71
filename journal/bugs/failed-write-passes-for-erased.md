# A desk said that the hosts had erased an overdue tip which one of them could not erase

    Findings: new
    Status: fixed
    Test: UnjudgedStoriesTest.anOverdueTipIsNotSaidToBeErasedByAHostThatCannotWrite
    Found by: a model that had met the same mistake in a mailbox, at f14d457b

**How it showed.** In virtual time. One host's disk took no write, and a journalist deleted a tip that was past its date. The desk said "The hosts have erased it too", and never asked again.

**Cause.** Hosts keep no tombstone of an expired item that they lack, so its absence counts as its erasure. But a host whose write has failed answers "absent", with a refusal, whatever it holds.

**Fix.** An absence that comes with a refusal does not count. It costs nothing.
