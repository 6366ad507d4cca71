# After a renewal, earlier programs said that someone may be posing as the newsroom

    Findings: new
    Status: fixed
    Test: ForksTest

**How it showed.** Found by a tester of [the cure for a shortened retention](bug-old-spare-shortens-retention.md), on real processes. The newsroom upgrades and renews. A source who still has the earlier program
is told that the server gave something that the newsroom has not signed.

**Cause.** The roster had a new kind of change, and the same version.

**Fix.** A roster with a new kind of change has version 4. The earlier program then says that the hosts run another version, and to get the program again.

**Cost.** None: such programs could not read it before. **Rerun.** That case, on real processes.
