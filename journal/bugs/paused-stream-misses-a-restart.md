# A paused stream misses its peer's restart, and calls the peer full

    Findings: new
    Status: fixed
    Test: GrantsTest
    Found by: a model testing the grants, on real processes

**How it showed.** A crowd filled a server's thread, so that a visitor's stream was paused with nothing under way. The server restarted. The visitor's next `send` waited for 30 s and got `peer_full`, while the new run was idle and answered a new stream at once.
Nothing was accepted or lost, and promise 4 held. The true reason is `peer_restarted`. It came with [the grants](../decisions/granting-turns-to-a-crowd.md).

**The cause.** A paused stream with no message under way sends no probe, so it makes no lookup. When the pause lapses, it blames the peer's fullness.

**The cure.** A message that has waited 3 s for a peer that is behind has it looked up every 5 s, in one search for all of the destination's streams. In the test the stream then ends with `peer_restarted` within 15 s. It was not run again on real processes.

**What it costs.** The peer nothing, where a probe from each of thousands of streams would fill its thread. Its floodfills get a lookup every 5 s from each destination that waits.
