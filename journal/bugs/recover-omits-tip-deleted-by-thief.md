# `desk recover` did not name a tip that a thief had deleted

    Findings: new
    Status: fixed
    Test: UnopenedTipTest
    Found by: a model testing the fixes to recovery, at c13698b6

**How it showed.** A stolen desk deleted a thread from the hosts. Recovering from its backup, which had the only copy, named nothing.

**Cause.** [The first fix](recover-leaves-tip-in-old-backup.md) left out letters with a tombstone, on the guess that nobody wanted them.

**Fix.** Every thread with a letter that this desk lacks is named.

**What it costs.** A second recovery also names the threads that were deleted on purpose since the first.
