# A hosting range that returns can find the relays full of spare tunnels

    Findings: new
    Status: open
    Test: ./hollowmere sim --explore scenarios/open/returning-range.json --out out/returning-range

**How it showed.** In seed 3048 of `--explore --ranges`, a range with 23 of 44 routers died for a minute. After its return one destination took 49 s to build its tunnels, and was reached after 54.6 s. That breaks promise 4.
It was one seed of 100. Seven homes with lines of 1.5 Mbit/s held two hops of every path.

**Cause,** from the counts of tunnels. While the range was away, the others took spares in the room that it had left, up to [three quarters](../decisions/room-for-tunnels.md) of each relay. The last quarter was too little for half of the network.
A destination gives a spare back only when its own builds are refused, and those that have all their tunnels build none for minutes.

**To try.** A relay that is full could send its tunnels a notice, on which an owner closes an unpublished spare. [Published leases must stay](../decisions/tunnel-rent.md).

No test is marked as expected to fail, since any change to the router can move this one seed off the bug.

**Since [the rule for addresses and keys](../decisions/address-or-key.md) that scenario passes,** but only because its draws have moved. Nothing of the cause was changed, so it stays open, with no plan that shows it.
Another cure to try needs no notice, which would let whoever fills a guard see whose tunnels close. A relay could count the tunnels that it has lately lost to dead neighbours as still there, when it says whether it has room for spares.
