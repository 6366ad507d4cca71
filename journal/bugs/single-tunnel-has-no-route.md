# A pool with one tunnel could have no route to a peer

    Findings: new
    Status: fixed
    Test: HostingRangesTest, NearlyFullRelaysTest

**How it showed.** In seeds 2 and 17 of `--explore --ranges`, with no fault, a message was never sent, or was handed over and got no receipt. Both ended in `timeout`.

**Cause.** Where relays are full, a pool keeps one tunnel each way. No datagram may go to a gateway that is an inner hop of that tunnel, and among few relays one router's middle hop can be another's gateway.
Only a publication that failed made the pool take a second tunnel.

**Fix.** So does a stream that may use none of its peer's leases, or only dead ones (seed 1133), or a lookup that may ask no floodfill.
