# A second, equal message was said to be sent, and never was

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by a tester of the clients, on real processes, 3 times of 3. A source answered "Yes" while a host was paused, and got one receipt. The host came back, and the next question was answered "Yes" too.
The page said that two servers had confirmed it, and the desk's thread ended with the question. That broke T1 and T53.

**Cause.** A tip with fewer than two receipts is offered again in place of an equal one, so that a second try cannot double it. Nothing but another tip ended that.

**Fix.** It also ends when a recount finds the second receipt, and when the source is shown a new reply. If the tip had seemed to fail, only a reply whose author had the tip counts, since the source may well be trying again.
Until then an equal message is still the same tip, and the receipt now says that it had already arrived. `anEqualTipIsNewOnceTheFirstHasItsSecondReceipt` and the three tests after it each failed before.

**Cost.** A source who is told that a tip may have arrived, reads an answer to it, and sends it again all the same, has it shown twice. A tip that is shown twice misleads less than an answer that is lost.

**Rerun.** The tester's case, on real processes.

**Attacked.** By its author: a look for replies between a failure and the next try (`butAReplyToAnEarlierTipDoesNotDoubleIt`). A desk seals every reply anew, so it has no such fault.

By a second reader: the tester's case again on real processes, and, by reading, each way in which a tip is settled. Nothing was found in this cure.
