# A full table evicted links that had tunnels' datagrams on them

    Findings: K20
    Status: fixed
    Test: AttackTest.norCostAnyFrameOfALinkIntoThatSubnetWhoseAckIsLate and aFullTableGivesUpIdleLinksBeforeNewDialsThatHaveFrames
    Found by: a model reading the eviction, after [the siege](siege-fails-the-honest-user.md) had counted dropped cells

Links between hops were never evicted for a newcomer. But an endpoint's link to a gateway is not held, and two kinds of those went before any idle link, with the datagrams on them. That breaks promise 5.

- A link into a subnet that crowded the table, if it was *blocked*. That is true of any link whose frames are all in flight.
- A new dial, in any full table. It needs no attacker: of 100 dials at once, 21 lost their first frame.

**The cure.** A link that we dialled, and that has frames, goes only if a sample of 32 has nothing else to evict.

**Why not never.** One subnet could then leave a frame on every link of the table, and shut all newcomers out (`aSubnetThatLeavesFramesOnEveryLinkOfTheTableStillCannotKeepOthersOut`). Refusing datagrams for that subnet instead would cut off its honest gateways for as long as the attack lasted.

**What it costs.** Dials to dead addresses now displace idle links during their first 2 s, and those must be dialled again.
