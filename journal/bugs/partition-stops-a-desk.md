# After a short partition of a small network, a desk called nobody for ten minutes

    Findings: new
    Status: fixed
    Test: SafeRouteTest

A desk that was running while a small network was cut in two could say that there is no safe way for ten minutes or a little more after the cut had healed. Opening it again did not help.
That broke [T17](../../verify/promises/promises-newsroom.md): when faults end, commands succeed.

**How it showed.** Found by the check of every promise, in the part `load2` of the newsroom's record, on seed 11202 at 6c279b24. A desk sent a reply through a partition of 45 s, which hid half of the 14 relays. After all faults had ended, its six `desk list` were all refused.
The checker repeated it on real processes, in two networks, with that partition and no other fault: five of eight desks were refused at every start. None of eight was without the partition, and none of eight desks of 1e7b7c09, which keep no witnesses.

**Cause.** The desk's guards seem dead, so `RelayRoles` moves its bounds up among the relays that still answer, and the desk dials relays that would otherwise count as possible far ends. When the others are back, so are the bounds.
One of its witnesses may now be anybody's far end, so it calls nobody until it has sent that relay nothing for ten minutes. A new start used to forget this. Since dd984359 [a desk keeps its witnesses](earlier-visit-dates-a-call.md).

**Why that cure stays.** The refusal is right: the relay has seen the desk's address, and could see its call. The old bug could unmask the desk, and this one only delays it.

**Fix.** The desk no longer dials such a relay just to have four guards. A source or a desk works out where the midpoint will be if all relays return, and draws above it only while fewer than two of its guards work.
Hidden relays soon leave the lists, and a desk may start during the cut. So it goes by its cards, its saved peers and all that it has seen listed (`KnownPositions`). The rule that refuses calls is unchanged, and no witness is forgotten.

**Test.** `andADeskThatIsOpenedAgainTwoMinutesAfterAShortPartition` cuts off the lowest four of twelve relays for 45 s, and starts eight desks again two minutes later. It fails without the cure, as do
`aSourceThatStartsLateInAPartitionCallsDuringItAndAfterIt` and two tests of `GuardSetTest`.

On real processes, in the case that showed it, three of eight desks without the cure were refused at all three later starts, and none of eight with it, in the same two networks.

In virtual time, a random half of the relays was hidden for 90 s. Eight desks were open before the cut or started during it, and were started again a minute after it:

| relays | desks | refused before | refused now |
| --- | --- | --- | --- |
| 8 | 120 | 43 | 32 |
| 12 | 160 | 4 | 0 |
| 14 | 160 | 36 | 8 |
| 20 | 120 | 15 | 2 |

As many got a message through during the cut as before. The table is from before [two guards that keep failing](two-failing-guards-stop-a-source.md) were mended. Those that are still refused have [a bug of their own](partition-hides-the-lower-half.md).

**Rejected.** To wait for some minutes before drawing above the former midpoint would stop a desk whose low relays have died, and would not cover a longer partition.

**Cost.** While low relays of a small network are missing, a source or a desk may have two or three guards where it had four, so each sees more of its traffic. That lasts for as long as its cards or saved peers name the missing ones, which in a small network is for good. [An attacker gains from it](dead-cards-leave-two-guards.md).
Nothing changes while all that it has known are up, or in a large network. Where slow lines have moved the guards' bound to the midpoint, the rule is not applied, since it would keep a desk from the only fast guards.

**Attacked.** In virtual time, two guards whose builds all failed [stopped a source](two-failing-guards-stop-a-source.md), which is partly mended. Two that carried nothing, or ignored builds, were passed over as they should be.
On real processes, cards of dead relays [left a source only two guards](dead-cards-leave-two-guards.md). By reading, the rule dials nobody whom the old one could not have, forgets no witness, and counts no relay that only one floodfill lists in this run.
The real partition was not run again. The test that was expected to fail has the same steps and assertion as before.
