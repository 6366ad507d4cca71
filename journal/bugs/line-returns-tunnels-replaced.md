# Tunnels were replaced just as our own line came back

    Findings: new
    Status: fixed
    Test: LateAnswersTest, FailoverTest

**How it showed.** `FailoverTest.aStallOfOurOwnLineCostsNoTunnel` built two tunnels on seed 9, of 1 to 30.

**Cause.** A stalled tunnel is replaced after a moment, unless all are stalled. When the line returns, its links notice one by one. A tunnel whose moment ended in between was taken for the only one with a fault.

**Fix.** For 1.2 s after the first of them recovers, they count as all stalled.

**Cost.** A tunnel whose relay died during such a stall may wait for its missed echoes, as it already did if its moment ended during the stall. It is avoided meanwhile.

**Rerun.** `FailoverTest` on seeds 0 to 12. Nothing was run on real processes.

**Attacked.** By reading only. To prolong the 1.2 s, an attacker must stall every tunnel in use, which already prevented replacement. Two missed echoes still replace a dead tunnel.
