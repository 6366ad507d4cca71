# The router hung up on a slow reader

    Findings: new
    Status: fixed
    Test: OutputQueueTest

**How it showed.** A tester of the core found it on real processes. One of 40 readers that were over 45 s behind had its connection closed in the middle of a line, which took its address offline. With a chosen length it was 3 of 3. That broke R21.

**Cause.** A late line is ended as `withdrawn`. If the socket had filled within its last nine bytes, it could be neither withdrawn nor finished. That had been accepted as rare, but short lines make it one case in twenty.

**Fix.** Those bytes now begin a write, and a Unix socket takes the start of a write whole or not at all. If a kernel does split them, the connection is closed as before, since the other choice is a late message.

**Cost.** One write for each message, where several shared one. That was not timed. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader reran it: all six lines were withdrawn, and no connection was closed. The test's socket takes the same bytes as before in the older tests. The cost is still not timed. Another hang-up on a slow reader was found, [when its mailbox stops](stopped-never-heard.md).
