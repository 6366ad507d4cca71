# A backlog of over 32,768 records is fetched more than once

    Findings: new
    Status: open
    Test: HostedStorageTest.aBacklogThatOutgrowsTheCacheOfRecentRecordsIsFetchedOnce (expected to fail)
    Found by: a model reading b664abbb

**How it shows.** A reader fetches such a backlog again when it first reads the hosts' logs. That costs only time and bytes: no message is shown twice.

**Cause.** `Recent` remembers the last 32,768 records, and a log names them all.

**A cure, not built.** Keep it in the run's index, which spills to the disk.
