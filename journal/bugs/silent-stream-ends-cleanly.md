# A silent SAM stream ended as if complete when its router died early

    Findings: new
    Status: fixed
    Test: SamFaultsTest

**How it showed.** Found by a tester of the clients, on real processes. A client wrote `STREAM CONNECT SILENT=true` with a `.b32.i2p` name, and its request. The router was killed during the lookup, and the client read a clean end of file, against R51.
A silent `STREAM ACCEPT` that waited for a call did the same.

**Cause.** `SO_LINGER` was set to 0 only once the socket had been joined to a stream. A silent client gets no status line, so to it the stream begins with the command.

**Fix.** It is set as soon as a silent `CONNECT` or `ACCEPT` is taken. Other clients, and those of SOCKS, see that their reply never came.

**Cost.** None.

**Rerun.** The tester's case, on real processes.

**Attacked.** On real processes, the tester's case gave a reset 3 times of 3. A silent `ACCEPT` that waited, and a silent `CONNECT` to an unknown name, were reset by SIGKILL, by SIGTERM and by the end of their session.
Whole silent streams, with answers of 0, 1 and 2,000,000 bytes to a slow reader, still ended in order. Nothing was found.
