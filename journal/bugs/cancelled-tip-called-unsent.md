# After Cancel, a tip that had arrived was called unsent

    Findings: new
    Status: fixed
    Test: TruthfulnessTest

**How it showed.** Found by a tester of the clients, on real processes, 2 times of 2. One host had the tip, and the source's line went down. They pressed Cancel, and then Send, and were told that "the message was not sent". That broke T8.

**Cause.** A source's program noted that a tip may have arrived only when `Upload.offer` returned, and an interrupt made that throw. The same note keeps a tip from being sealed twice, and its files from being shared.

**Fix.** An interrupted offer returns no receipts, as any other does whose outcome is unknown. So it fails only if every host has refused. `aTipWhoseSendingWasCancelledIsNotLaterCalledUnsent` failed before.

**A sibling.** Its author found that the note was also forgotten when another message was tried in between, and failed. It is now kept until another is offered and not refused:
`SendingAgainTest.aTipThatMayHaveArrivedIsNotCalledUnsentThoughAnotherFailedInBetween` failed before.

**Cost.** None.

**Rerun.** The tester's case, on real processes.

**Attacked.** By a second reader: the tester's case again on real processes. By reading, Cancel now passes the guards against doubled tips and shared files. A test showed that [a refused tip in between still doubled the first](refused-tip-doubles-another.md).
