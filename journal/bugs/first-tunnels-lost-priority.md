# Some of a router's destinations got eight tunnels, and others none

    Findings: new
    Status: fixed
    Test: BuildPriorityTest, ShortOfCpuTest

**How it showed.** In virtual time, a router restarted with 64 destinations while half of a network of 20 to 24 was dead. Nine to thirteen of them were still not ready after 60 s, which breaks promise 4.
Before [the work on starved restarts](many-destinations-restart.md), all were reached in 9 to 14 s.

**Cause.** That work removed `BuildPriority` and its test, because it made no difference on one core. But its job was another. The relays that are left have room for about 400 of one router's tunnels,
and the destinations that were served first took eight each, half of them for calls that nobody had made.

**Fix.** It is back: no pool gets a second tunnel while another lacks its first. All 64 are reached in 10 to 14 s.

**A sibling.** Short of CPU, the pools that can wait share one try a second. Unused second pools took their share of those, so with half of the network dead, 15 of 32 destinations had two tunnels each way after 10 s, and 17 after 60 s.
Unused second pools now build nothing while the shortage lasts.

**Cost.** Destinations that open together get their second tunnels a round trip later. On a router that is short of CPU, a published destination's first call waits for two builds.

**Rerun.** Both new tests fail without the fix. The simulated `open/starved` is much as before: its slowest restart took 27 to 57 s on six seeds, where it took 28 to 54 s.
