# One hostile host of three could keep every letter at one copy

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** In an attack on [the second round of receipts](loss-between-receipts.md). A host that signed quickly, and named a new run each time, made senders report one copy although two honest hosts had the letter.

**Cause.** An upload ends with its first two signers, and only those were asked again.

**Fix.** If they fail twice and there are other hosts, all are asked. The test failed without that.

**Cost.** Two more round trips, in that case only. It was not run on real processes.
