# A router with 700 addresses starves itself, and does not come back after an outage

    Findings: new
    Status: fixed
    Test: ManyPoolsTest
    Found by: a model testing b664abbb

**How it showed.** A router served 700 addresses, and its line was down for 30 s. 150 s later, 36 to 114 were back. It used a whole core with no visitors.

**The cause.** Each pool that lacked a tunnel polled every 300 ms, and each poll scanned all empty pools. That made the router short of CPU, so it allowed three builds at a time, which kept the pools waiting.
The same mistake was in five more places. Each poll or build also visited all destinations, for the limit on tunnels, and all circuits: to count builds, to check roles, to list silent guards and to look for far ends.

**The cure.** Pools that wait for a reason that is the router's are in one `BuildQueue`, with one timer. At most 32 try at a time, and a build's end wakes the next. Whether a pool must yield is read from the newest that is waiting.
Builds, guards' links and far ends are counted as they change. The limit on tunnels is read only by a pool that wants more, and roles are checked at most once in a millisecond for every 32 circuits.

On real processes, in one run, all 700 were back at 150 s, 100 of 100 answered a ping, and the router used 14% of a core. In the test, 400 pools that can build nothing did twenty times the work of 20, and now do under twice as much.

**What it costs.** Pools that wait try again together, and no longer each at a random time. Among 5,600 circuits, a change of roles is noticed up to 175 ms later. Opening or closing an address still visits all others once.
