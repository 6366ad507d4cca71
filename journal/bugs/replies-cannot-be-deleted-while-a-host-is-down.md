# While one host was down, a reply with a file kept all replies from being deleted

    Findings: new
    Status: fixed
    Test: DeletionTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** `tip replies --delete` erased the first reply's file and failed. No host was given that reply's tombstone, or any later one's.

**Cause.** Each step waited for every host's receipt, and the command stopped at its first failure.

**Fix.** A step needs two hosts, from which the third copies. Every reply is tried. The command still fails unless every host has confirmed everything.
`TruthfulnessTest` had used this bug to stop a deletion half way, and now cuts the line there instead.

**What it costs.** If no host answers, each reply waits out its own timeout.
