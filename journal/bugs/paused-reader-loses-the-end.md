# A reader that paused lost the end of its answer

    Findings: new
    Status: fixed
    Test: SpliceTest.aSocketStaysOpenUntilItsPausedReaderHasTakenTheEnd
    Found by: a model testing the connectors, at bac96f4a

**How it showed.** A SOCKS client that had half-closed read nothing for six minutes, and then got 128 kB of 900 and a reset.

**Cause.** The router closed the socket once both directions had ended. Linux drops a closed socket whose peer's window stays shut.

**Fix.** It stays open until sock_diag says that the connection is over, for a day at most. SAM and `serve` share that.

**Cost.** A query or two of the kernel for each connection, and a descriptor while its reader pauses. Other systems have no such query, and close at once.
