# An uplink that stalls again and again still draws new guards

    Findings: new
    Status: open
    Test: HiddenServerTest

Each new guard sees an unlisted router's address, and may see its line come back. [An earlier cure](bug-stalls-shift-the-roles.md) was thought to have ended this.

**How it showed.** Found by the developer of [the cure for quiet streams](bug-quiet-stream-after-an-outage.md), in virtual time, when a first attempt failed `norDoStallsInQuickSuccessionBringInAReserve`.
There an unlisted router among 24 relays has 30 stalls of 9 s, with 4 s between them. Without any cure, that test fails on 18 of the seeds 0 to 29: the router ends with five guards on 13, six on 3 and seven on 2, where it had four.
Seed 0, which `./check` uses, is among those that pass. So any change to the router may fail that test without making anything worse. With the first attempt, 20 of the 30 failed.

**Cause.** Not traced. It may be a reserve, drawn when every guard has strikes for silent tunnels, or a shift of the roles. It has not been tried in a large network, or on real processes.

**The test** `norAtAnyOfSeveralServers` gives the same stalls to as many as eight servers in turn.

**Why it is open.** No cure was built.
