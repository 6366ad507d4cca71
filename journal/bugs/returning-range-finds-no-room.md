# A hosting range that returns can find the relays full of spare tunnels

    Findings: new
    Status: fixed
    Test: HostingRangesTest.spareTunnelsGiveWayToPoolsThatHaveNone, NearlyFullRelaysTest

**How it showed.** In seed 3048 of `--explore --ranges`, a range with 23 of 44 routers died for a minute. After its return one destination took 49 s to build its tunnels, and was reached after 54.6 s. That breaks promise 4.
It was one seed of 100. Seven homes with lines of 1.5 Mbit/s held two hops of every path.

**Cause,** from the counts of tunnels. While the range was away, the others took spares in the room that it had left, up to [three quarters](../decisions/room-for-tunnels.md) of each relay. The last quarter was too little for half of the network.
A destination gives a spare back only when its own builds are refused, and those that have all their tunnels build none for minutes.

**To try.** A relay that is full could send its tunnels a notice, on which an owner closes an unpublished spare. [Published leases must stay](../decisions/tunnel-rent.md).

No test is marked as expected to fail, since any change to the router can move this one seed off the bug.

**Since [the rule for addresses and keys](../decisions/address-or-key.md) that scenario passes,** but only because its draws have moved. Nothing of the cause was changed, so it stays open, with no plan that shows it.
Another cure to try needs no notice, which would let whoever fills a guard see whose tunnels close. A relay could count the tunnels that it has lately lost to dead neighbours as still there, when it says whether it has room for spares.

## The cure

A model testing b664abbb traced three more seeds to the same cause. In 2031, with no fault, a pool for calls was built at its first use, when spares had taken all room.

**A full relay now asks for spares back** (`SpareRecall`), and owners close outbound ones. Inbound ones stay, so [no lease goes](../decisions/tunnel-rent.md) when someone fills a guard. Counting lost tunnels as present was not built, since it does nothing without a fault.

| failed messages of `--explore --ranges`, one run each | 2031, of 1,093 | 2048 | 7090 |
| --- | --- | --- | --- |
| before | 239 | 6 | 2 |
| each tunnel is asked once | 235 | 0 | 0 |
| and again every 10 s | 215 | | |
| and a pool that took two for want of a route gives up the older | 0 | 0 | 0 |

**Wrong guesses.** That a pool could try to replace the spare at once. Its refusals made it give back an inbound tunnel too, which its peers can see (`RoomShortageTest`), so it now waits. And that spares were what filled the relays. Most were pools that had failed to publish while the network formed, and so claimed two tunnels each way for three minutes, however full the relays were.

**What it costs.** Beside a full relay, a pool may have no second outbound tunnel ready. An endpoint whose accomplice fills a guard sees that guard's spare tunnels close. Seed 3048 passed before and after, so the restart itself has no run that shows the cure.
