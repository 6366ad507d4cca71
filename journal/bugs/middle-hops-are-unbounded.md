# Restarts and failures still show a hidden address's guards to more relays

    Findings: K50
    Status: open
    Test: BusyHiddenAddressTest.fewRelaysEverLearnItsGuards (expected to fail)
    Found by: a model reading the documents and the journal, at bac96f4a

Every tunnel drew a new middle hop, which learns a guard. A hidden address's published tunnels [now keep theirs](../decisions/lasting-middle-hops.md) (`itsPublishedTunnelsKeepTheirMiddleHopsUntilThoseDie`, which counted ten before and four after).

**What remains.** Each start draws eight. The tunnels for the address's own calls draw as before. And whoever can knock out a middle hop, or fail three of its builds in a row, gets another draw. A set that was never refilled would let him take the address offline instead, against promise 4.

It does not stop a guard from confirming an address, [two subnets from marking a relay](marked-relay.md), or [dead cards from leaving two guards](dead-cards-leave-two-guards.md) among nine relays. Nothing new was tried for those.
