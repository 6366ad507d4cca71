# Hosts that have all lost a removal take tips for the journalist who left

    Status: open
    Test: FewHostsTest.norIfEveryDiskThatHadTheRemovalIsLost (expected to fail)
    Found by: a model testing ddc8b6ed6, once, on real processes

**How it shows.** A newsroom has two hosts, and Ben is removed. One host comes back with a disk from before that, and the other with an empty one. They catch up from each other and serve.
A tip is confirmed, and sealed to Ada and Ben. The source is asked nothing. The receipt names Ben, and the hosts would give him the tip.

**Cause.** No disk has the removal. The hosts tell of a break, which a source takes only as a warning about earlier mail. It ends when `publish` runs, or a desk that knows of the removal checks, since both write the roster again.

**To try.** Seal nothing after a break, until the roster has a statement from after it, which a desk would sign at its next check. A source cannot tell these disks from those of a shared power cut,
so every such cut would then stop tips until somebody has come to work. [Routers that only restart](restart-beside-a-dead-host.md) no longer make a break, which makes that cheaper. It has not been built.

## No cure keeps T17

Take a second newsroom, in which Ben was never removed. One host's disk is replaced by an empty one, and the other's machine reboots, at the time from which the old disk dates. That is one lost disk and one restart, after which T17 demands that tips are taken with no person's help.
Its disks are the same as in the story above, the desks and the administrator are offline in both, and the source's invitation is from before. So the source gets the same bytes, and seals to Ben in both or in neither.

The only party outside the hosts that a source hears from is the invitation, which names the oldest roster that may be used. So one that is made after the removal protects those who have it.
For the others, T17 or T33 must give way in this double fault.

**A second reader, a model that wrote none of it: the argument holds only if the old disk's machine has rebooted.** The guide lets a host start from its old key on any machine, so nobody who knows of the removal need take part.
But a machine that has not rebooted can know. If its `BootMemory` kept the roster's removals, it could write them again at its start, with no cost to T17.

Nor does the argument need the source to be asked nothing. A question after a break, until the roster has a later statement, would let tips through with no help from the newsroom. Only T17's "passing warnings go" would give way. That is consent, and no cure. Neither was built or run.
