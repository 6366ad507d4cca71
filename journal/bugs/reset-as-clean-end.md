# A reset could cross a byte stream as a clean end

    Findings: H14
    Status: fixed
    Test: SamFaultsTest

**How it showed.** An application wrote behind `STREAM ACCEPT`, and reset before the call came. The caller saw an orderly end.

**Cause.** `LocalSocket.send` swallowed the write's error. Linux reports it only once, so the next read gave end of input. Every other write passes its error on.

**Fix.** The socket remembers the error, and reports it in place of the end.

**Cost.** None.

**Rerun.** The test, which uses real sockets.
