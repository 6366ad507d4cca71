# A source's command that failed left the network right after its last call

    Findings: failed-visit-ends-at-once
    Status: fixed
    Test: SourceWaitsTest
    Found by: a model testing the operators' tools, at f14d457b

**How it showed.** With one host down, `tip replies --delete` ended with no wait, so a guard and a host could match the two times. One hostile host could cause such a failure.

**Fix.** Once the newsroom has been called, the command stays for its drawn time whatever the outcome.

**Cost.** The reason for a failure is shown up to two minutes later.
