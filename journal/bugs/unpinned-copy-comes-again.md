# A keyed message that was shown while the hosts were full can come again after its ack

    Findings: C5
    Status: open
    Test: DropStoriesTest.aMessageThatWasShownAtFullHostsDoesNotComeAgainAsItsResend
    Found by: a model reading its own change to 9300dcf1

Hosts refuse pins when they have under 2 MiB left, or a revoked token has used its slack. Keyed mail is then shown without one. Another run may choose its resend, and detach the first. An ack that only passes over the first then spares both, and the resend is shown, marked `again`. Nothing is lost.

**Why it stays.** With nothing written, the later run's hosts hold the same whether or not the first copy was shown. So either keyed mail is not shown while hosts are full, and a full mailbox could never be emptied, or the ack names a copy that its reader may not have seen, which is a loss.
[Pins before showing](../decisions/what-an-ack-names.md) removed every other case that the search knows. The search has no exception for this one.
