# A reply that was sent was reported as failed

    Findings: B11
    Status: fixed
    Test: DeskSafetyTest

If the desk's disk failed after the hosts had signed, `desk reply` printed only "Cannot use …", and writing it again doubled it. A commit
that reported a failure could also have kept the reply, which then went out at the next check.

A failure to take a reply out of the outbox is now ignored: it is offered again, and the hosts sign for the same item. If keeping it fails,
it is sent all the same, and the receipts are reported, with a warning that the fault search showed to be needed; the desk later fetches it like a colleague's. Only if that fails too is the outcome
unknown, and the message then says how to find out.

The review's stories of failing syncs and of a full disk were run again on real processes, and passed.

**Attacked.** The disk and the hosts failing together now has a test, which follows the message's advice: the reply arrives once. It passed without a change.
