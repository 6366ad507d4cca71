# A reply that failed or was killed left files on the hosts that nobody could delete

    Findings: new
    Status: fixed
    Test: DeletionTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** 7 MiB stayed after the thread's deletion had been confirmed.

**Cause.** The files' key was only in memory until the letter was sealed.

**Fix.** Their tombstone goes into the outbox before the upload, is held back while that runs, and is removed in the transaction that keeps the reply. Otherwise the next check sends it.

**What it costs.** One more write to the desk's disk for each reply with files.
