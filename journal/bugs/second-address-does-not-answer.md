# A relay cannot be dialled at its machine's second address

    Findings: new
    Status: fixed
    Test: UdpSocketTest.eachLinkIsAnsweredFromTheAddressThatItDialled
    Found by: a model reviewing 4498513b

A relay on the default `0.0.0.0`, whose card named a floating address, said that it was reachable. Nobody could join by that card, and newcomers were told that UDP seemed blocked.

**Cause.** The socket answered from the address that the routing table prefers, and a dialler accepts answers only from the one that it dialled.

**Cure.** The socket reads `IP_PKTINFO`, and answers each link from the address at which it was dialled (`DialledAddresses`).

**Not taken.** Keeping the address by peer, as WireGuard does. WireGuard learns it only from authenticated packets, which the socket cannot tell, so a forged source could move a link. And a link that we dial and one that the same peer dials would take the address from each other.
