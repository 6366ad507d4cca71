# After a renewal, earlier programs said that someone may be posing as the newsroom

    Findings: new
    Status: fixed
    Test: MigrationTest

**How it showed.** Found by a tester of [the cure for a shortened retention](old-spare-shortens-retention.md), on real processes. The newsroom upgrades and renews. A source who still has the earlier program
is told that the server gave something that the newsroom has not signed.

**Cause.** The roster had a new kind of change, and the same version.

**Fix.** A roster with a new kind of change has version 4. The earlier program then says that the hosts run another version, and to get the program again.

**Cost.** None: such programs could not read it before. **Rerun.** That case, on real processes.

**Attacked.** A tester upgraded the folder, two hosts, a desk and a source of 550eb3a8 in several orders, on real processes, with a renewal, a tip and a reply after each step. Nothing that was confirmed was lost, and nobody was called an impostor.
Parts of different versions refuse each other, and the desk warns afterwards, since both hosts have restarted without copying from each other. The test vectors had no roster above version 2, and now have one of version 4.
