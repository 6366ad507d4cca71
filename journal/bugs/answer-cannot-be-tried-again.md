# A mailbox cannot answer late, or far behind in its mail

    Findings: new
    Status: fixed
    Test: MailboxIT.anAnswerIsTriedAgainAtTheSendersAddress, MailboxBindingTest.aStreamCanBeAnsweredUntilItIsAcknowledgedAndForAWhileAfter
    Found by: a model testing b664abbb

**How it showed.** If a sender had no drop, a `send` with `answers` got `bad_request`, with a false hint. So a bot's late answer never came, and it retried for ever the questions of an asker who had left.
Of 5,000 waiting questions from a sender with a drop, the first 904 could not be answered either.

**Cause.** The connection kept where a stream came from only if that had a drop, and only for the last 4,096 streams shown. The libraries read about 16,000 short messages ahead.

**Cure.** The connection's index keeps every stream's origin until it is acknowledged, and then for 4,096 more streams. The 4,096 in memory are a cache of that. An answer goes to `from` if there is no drop.
A sender that publishes now gives its streams a ticket, so such an answer says which stream it answers. `answers` may be a number, as a label may.

A larger table in memory was ruled out: a sender chooses up to 2 KiB of each entry. Fetching the letter again would take a round trip to the hosts for each answer, with all other requests behind it.

**What it costs.** 79 bytes in the first message of a published sender's stream, and in each of its parcels. A row in the index for each unacknowledged stream. On a miss, the connection's later requests wait for one look at the index.
