# A gateway's refusals to a crowd could cost its tunnel the link

    Status: fixed
    Test: HonestCellsTest.refusalsThatACrowdIsSlowToAcknowledgeCostNoTunnelItsLink
    Found by: [a rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-third) with 6,400 real routers

**How it showed.** One router discarded 2,683 reserved cells in a millisecond, which breaks promise 5. It was refusing 7,800 datagrams a second, 20 s after a partition had healed, and its machine's sockets were losing over 20,000 packets a second.

**Cause.** Each NACK is a signal, and stays in memory until it is acknowledged. They were admitted by dynamic thresholds over all of that memory, so hundreds of senders could fill over three quarters.
The router then evicts links whose signals have gone unacknowledged for 3 s, and with acks being lost that can be the tunnel's own. The run did not record evictions, so this is inferred: the only other ways to count such a loss cannot take so many at once. The test shows that it happens.

**The cure.** From half of that memory on, a link gets a NACK or a notice only if it has no other signal waiting. [The next rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-fourth) lost no cell, but one run of so rare a fault shows little.

**What it costs.** While that memory is half full, some senders learn of a refusal only by their timeouts. A neighbour that leaves answers to builds unacknowledged can still lose its own link, with its tunnels.
