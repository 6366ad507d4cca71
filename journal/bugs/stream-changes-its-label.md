# A connection that had forgotten a label changed it, or gave it to another stream

    Status: fixed
    Test: ReadingTest.andKeepsAReadersLabelThoughTheConnectionHasSinceUsedVeryManyOthers, noConnectionCanOpenALabelUnderWhichAnothersAnswerWaitsToBeShown; MailSearchTest
    Found by: the mailbox's search with small bounds, at d85ab1c3 (seeds 9001316, 9002224 and 9003233)

Both need a connection that uses over 32,768 labels, and answers to an earlier connection's streams.

**How it showed.** Such a stream began under its label, and went on under its id. The ack of that id then covered the earlier messages too, which the program took for another stream, so **they could be lost**.
Or an answer had been fetched, and waited for credit. The program opened a stream with the same label, which was not refused, and was shown the old answer as its own.

**Cause.** `Labels` is a cache, and was asked what a label means.

**Cure.** A stream keeps the label that `Progress` has for it. A label that waits to be shown is not forgotten. The judge now also demands one label for each stream on a connection.

**What it costs.** Beyond 32,768 such labels that wait at once, further streams come under their ids.
