# A withdrawn message was shown after the stream that withdrew it

    Status: fixed
    Test: WithdrawalsTest.oneThatCameInTimeButMustWaitIsWithdrawnWithWhatItWaitsFor, aStreamThatIsMetAfterALaterOneStillWithdraws, soDoesOneThatBeginsWithARepeatOfAcknowledgedMail; MailSearchTest.norDoSendersThatWithdrawWhatHasFailed
    Found by: the mailbox's search, within 60 seeds of its first drawing a series (9600001, 9600022 and 9600052)

**How it showed.** A message had failed as `unknown`, and the next stream of its [series](../decisions/series-of-streams.md) withdrew it. The reader was shown that stream, and then the message. Nothing was lost. No release had it.

**Cause.** A connection withdrew only what lay above the highest number that it had *met*. That was too high in two ways.

- A letter that waits has been met, but not shown. One whose predecessor was on a silent host, or which waited for another copy of a keyed message, spared itself and all before it.
- A later stream of the series can be met first, if another router stored it. It then spared everything.

And only a stream's first letter withdrew. If that had only repeats of acknowledged mail, it could be erased before any reader came to it.

**Cure.** `Withdrawals` goes by the plan, and counts only letters that are taken. It counts them for each stream, and looks only at streams that begin before the one which withdraws. Any letter of that stream does so.

**What it costs.** A failed message that has to wait is now erased, where it used to come late. That is so even if an earlier connection was shown it and did not acknowledge it. A connection's index has one more row for each stream in a series.
