# A bot read further ahead than its router could answer

    Status: fixed
    Test: BacklogIT.aMailboxBotThatWasAwayAnswersAllInOrder, MailboxBindingTest.aStreamCanBeAnsweredUntilItIsAcknowledgedAndForAWhileAfter
    Found by: a model testing b664abbb

**How it showed.** Of 5,000 waiting questions, 904 were handled and not answered until the next connection.

**Cause.** The libraries read about 16,000 short messages ahead, and the router could answer only the last 4,096 streams that it had shown.

**Fix.** [A stream can be answered until it is acknowledged](answer-cannot-be-tried-again.md). The same case then had 5,000 answers. One run before that, on overloaded cores, had 3,805 explicit failures, which were not traced.

**Cost.** None.
