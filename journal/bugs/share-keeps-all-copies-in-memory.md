# `share` kept every cleaned copy in memory

    Status: fixed
    Test: CopyBudgetTest
    Found by: a model testing b664abbb

**How it showed.** It held 1,230 MiB for 1,142 MiB of recordings, and on a small machine ended in an `OutOfMemoryError`.

**Cause.** It used a letter's design, without a letter's limit.

**Fix.** Beyond 128 MiB it keeps only hashes, and cleans each file again when that is sent. A copy that comes out otherwise ends the share, as a changed file does. One that does not fit by itself is held back as too large.

**Cost.** Those files are cleaned twice, and a third time if they must be searched for another's names. The receiver waits meanwhile, and may dial again.
