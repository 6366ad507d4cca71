# An uplink that stalls again and again still drew new guards

    Findings: new
    Status: fixed
    Test: HiddenServerTest

Each new guard sees an unlisted router's address, and may see its line come back. [An earlier cure](bug-stalls-shift-the-roles.md) was thought to have ended this.

**How it showed.** Found by the developer of [the cure for quiet streams](bug-quiet-stream-after-an-outage.md), in virtual time, when a first attempt failed `norDoStallsInQuickSuccessionBringInAReserve`.
There an unlisted router among 24 relays has 30 stalls of 9 s, with 4 s between them. That test failed on 18 of the seeds 0 to 29: the router ended with five guards on 13, six on 3 and seven on 2, where it had four.
Seed 0, which `./check` uses, was among those that passed. With the first attempt, 20 of the 30 failed.

**Cause.** Every draw replaced a guard that had been marked down in a stall. `OutageCheck` noticed that an outage had ended only when a guard was next wanted, which could be as the next stall began. Its probes were then lost, and the second of grace ran out.

**Fix.** While an outage is suspected, it looks for its end twice a second. `norAtAnyOfSeveralServers` gives the same stalls to eight servers in turn, and failed before. Of 20 such servers, none now gains a guard.

**Cost.** A timer while the line is down. Guards are probed sooner after it returns, as they already were when a tunnel was wanted.

**What failed.** A reserve and a shift of the roles were the first guesses, and were wrong. To await a new dial to each guard, and suspect the line again if that failed, also cured it. But a router whose guards had all died might then never have drawn another. Neither half of that helped alone.
