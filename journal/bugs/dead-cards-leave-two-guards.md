# Cards of dead relays can leave a source only the lowest two as guards

    Findings: new
    Status: fixed
    Test: GuardSetTest

In a network of about a dozen relays, a source or a desk that knows of many dead relays with low positions draws only two guards. Whoever runs the lowest two then has the first hop of all its tunnels, and both of its proxies. It would otherwise have had half.

**How it showed.** Found by the second reader of [the cure for partitions](partition-stops-a-desk.md), which caused it, on real processes. Among eleven relays, `tip send` dialled the lowest four with the true list of cards, twice.
With seven cards of dead relays added, at positions just above the second, it dialled only the lowest two, four times of four. In virtual time, dead saved peers did the same to a desk that had no guards, and did not without that cure.

**Cause.** It takes every relay that it has known for one that may return, and draws no guard that would then lie above the midpoint. A desk saves its peers again at each start, so relays that an attacker ran for a few minutes count for good. A desk keeps the guards that it has, but does not replace them while two work.

**What it gives an attacker.** The two would have been guards anyway, and seen the address. Now they see all tunnels, and no honest guard is there to compare their failures with, [until each has failed six builds](two-failing-guards-stop-a-source.md).
It needs dead relays in the list, and a network so small that the program warns of it. By arithmetic, this takes at most eleven live relays, or the death of all the other low ones. No call was shown to be unmasked.

**Why it stayed.** A source that starts late in a partition sees exactly the same, so no cure was built. To undo the cure for partitions would again refuse about a fifth of desks for ten minutes after any cut of a small network. It would raise the attacker's price only from two live relays to four, or a third of the network.

**Test.** `cardsOfDeadRelaysDoNotLeaveItOnlyTheLowestTwo`.

**Fix.** Relays that the router has not seen listed in this run may lower the bound only as far as the fourth live guard. Those that it has seen count in full, as before, so a desk that was running when a partition began is as careful as it was.
The test passes unchanged, and so do those of the cure for partitions.

**What is left.** With nine live relays or fewer the role has only three guards, and the old rule holds: dead cards can still leave two of the three. That is fewer relays than the network is made for, and is just what a source sees
in a partition of twelve, where a third guard would cost it ten minutes after the cut heals (`aSourceThatStartsLateInAPartitionCallsDuringItAndAfterIt`). The two cannot be told apart.

**Cost**, by arithmetic. A router that starts during a partition which leaves ten relays or more may now draw a guard that is above the midpoint afterwards, and is then refused for ten minutes. That takes a cut which leaves at most three of the lower half.
If a random half is hidden, that is 9% of cuts among 20 relays, 2% among 24 and 0.1% among 30. Among 18 or fewer nothing changes.
