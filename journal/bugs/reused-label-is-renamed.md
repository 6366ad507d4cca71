# Unacknowledged answers on a label that is used again come back under another

    Findings: new
    Status: open
    Test: MailStories.thatStreamKeepsItsLabelOnTheNextConnection (expected to fail)
    Found by: a model testing the fixes to stored mail, at 95454d0f

**How it shows.** A program asks on label 1 at each start. Its second run is shown the answer, and ends before its ack. The third gets it under a label of the router's, so may handle it twice, and `ack 1` is refused. bac96f4a kept the label. Nothing is lost.

**Cause.** It is the price of [ruling out a loss by an old ack](old-ack-names-a-reused-label.md), whose entry has the options that lost. The socket's page states the exception, which is a weaker promise.

**Not tried.** Keep the label while only one stored stream has it, and refuse only an ack that comes before this connection was shown that message. That leaves a race in which mail is lost.
