# A relay that only watched learnt which published address writes to which

    Findings: V4
    Status: fixed
    Test: WatchingEndpointTest

This is finding 13 of journal/reviews/internal-reviews.md.

**How it showed.** Ten pairs of published addresses wrote to each other for 20 minutes among 60 routers. Endpoints learnt all ten pairs, with no wrong one.

**Cause.** An outbound tunnel loops to its owner's published lease, and carries its publications and answers. The same tunnel then sent to the peer's lease. A lookup's return address told a floodfill the same.

**Fix.** A published destination has an unpublished twin, with the same keys and incarnation and a pool of its own. Lookups of addresses and aliases, and the streams that it opens, go through the twin. The twin's prekeys are never published, so
nobody can open a stream to its leases to test whose they are. A stream that a peer opened makes no lookup: the peer's published leases would not reach its twin, and a stranger could otherwise make the twin show itself to his floodfill.

The twin was first built at the first `connect`, as the review suggested. Every first message then waited for it, and seventy destinations that began together cut the rate of those who were there by half or more for 15 s
(`OverloadTest`, 4 seeds of 4). So it is built at the start. That still failed 2 seeds of 5, since
each pool saw only half of the queues. With one view of congestion for both, 6 of 6 pass. Among full relays the twins then kept 63 of 111 destinations from ever being ready (seed 79000057 of the fault search), so a twin
that nothing has used waits for its router's other pools, and stops at its first refusal.

**Cost.**
- Eight tunnels for each published destination, where there were four. A router's only destination had four spares, and now has the twin instead: no more tunnels, but no standby when one fails.
- Where relays are full, fewer destinations get tunnels, and one that is ready may have none to call through. Its messages then time out.
- The answering end no longer learns by a lookup that its caller has restarted. What it sends then fails with `timeout`, and not sooner with `peer_restarted`.

**What is left.** Whoever has been called by an address knows its twin's leases for some minutes, and as a relay can then see whom else it calls. Closing that takes a pool for each correspondent.
The pools share guards, a line and a view of congestion, so a flood of the published one can show in the twin's timing.

**Rerun.** The review's test: none of 268 tunnels showed two addresses. On real processes, the tests of the application socket and of delivery pass; the attack was not run there.

**Attacked.** By reading: every lookup of another address or alias goes through `caller()`, the published pool asks only for its own record, and no prekey of the twin is sent anywhere. Nothing was found beyond what is left above. On real processes the second pool adds to the load of a router with many destinations: one with a 2 Mbit/s line had 130 tunnels in a surge.
