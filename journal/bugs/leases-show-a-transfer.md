# The leases of an address on a relay show when it receives a transfer

    Status: fixed
    Test: FastTransferTest.norDoesOneOnARelay

An address on a router that also relays, which takes `--public-location`, and that is sent 256 KiB within about 2 s exchanges its inbound tunnels for wide ones. Whoever knows the address sees that within seconds, by lookups alone. It tells the time, and not the sender.

Addresses on unlisted routers, and a newsroom's hosts, do not show it, since they keep their published tunnels as they are. The price is that whatever is sent to them has only two small tunnels.

**Cure.** A third pool of wide inbound tunnels, which is never published, and is offered only to the stream that sends. [Tunnels that are always wide](../decisions/fast-transfers.md#what-it-gave-away) mark a host to its guards. [The decision](../decisions/unpublished-tunnels-for-transfers.md) has the figures, and what a stranger who sends a transfer can still find out.
