# A paused stream misses its peer's restart, and calls the peer full

    Findings: new
    Status: open
    Test: GrantsTest
    Found by: a model testing the grants, on real processes

**How it showed.** A crowd filled a server's thread, so that a visitor's stream was paused with nothing under way. The server restarted. The visitor's next `send` waited for 30 s and got `peer_full`, while the new run was idle and answered a new stream at once.
Nothing was accepted or lost, and promise 4 held. The true reason is `peer_restarted`. It came with [the grants](../decisions/granting-turns-to-a-crowd.md).

**The cause.** A paused stream with no message under way sends no probe, so it makes no lookup. When the pause lapses, it blames the peer's fullness.

**To try.** Look the peer up every few seconds while a message waits for a grant. That costs the peer nothing, where a probe from each of thousands of streams would fill its thread.
