# Filling destinations with streams shows which share a router

    Findings: new
    Status: open
    Test: SharedMemoryTest

A stranger who knows three addresses can learn whether they are all on one router, by opening thousands of streams to each.
Run addresses that must not be linked on separate routers.

**Cause.** [The streams of all destinations share one pool](bug-idle-streams.md), and a destination publishes when it is crowded. With two full, a third
is crowded early. That takes about 5,500 session inits, or 11 MB, for each, and the answer has no noise. The pools for messages can be probed likewise.

**What is mended.** Two addresses were enough, though the threat model said otherwise: beside a full neighbour, a destination asked for proof of work
after 5,698 streams and not 5,918. Each now has 15/32 of the pool and not half, so that two full ones leave room for about 250 streams of others.

**Why not fixed shares.** A router may have 64 destinations. Each would get 130 streams, and less memory for messages than one message of 1 MiB.
Shares that follow the number of open destinations would tell that number, and each change of it, to whoever fills one.

**To try next.** Let the operator say how many destinations a router may have, give each that part, and refuse one more. Even then, [restarts, guards and the
line](../docs/threat-model.md#two-destinations-on-one-router) link them, though more slowly.
