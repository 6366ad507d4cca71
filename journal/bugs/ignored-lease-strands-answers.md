# Answers can time out while the two ends disagree about a gateway's role

    Findings: new
    Status: fixed
    Test: QuietStreamTest

The failure is explicit, so promise 1 holds. R14 does not.

**How it showed.** Found by a tester of the core, by reading, and then shown over fake tunnels. It has not been seen on real processes.
It needs a network so small that [the roles](../decisions/relay-roles.md) follow who seems alive, and two routers whose lists differ by more than the margin, as they may in a partition.

**Cause.** A responder ignores a reply lease whose gateway it takes for a guard, but acknowledges the datagram. It must not say which, since that shows its view of the roles.
A quiet initiator sends new leases only when all that it offered have gone. So if the one that was heeded goes first, the responder has no route until the next keepalive, up to four minutes later.
If it ignores them all it can acknowledge nothing, and the initiator goes on sending them.

An ignored lease is forgotten, so the stream stays stuck even if the two come to agree. Two tests show this, and are expected to fail.

**A half cure that was undone.** `RouteSelector` kept an ignored lease, and took it once the gateway had lost a guard's role. The argument was that the peer could get the same by sending the lease again.

**Attacked.** A second reader found that it could not always. A router's roles also move while its own line is down, when no peer can reach it. A lease that was taken then stayed in use after the role had come back.
So a caller could name a suspected guard beforehand, and later tell from the answers whether it is one. That widened [finding 30 of the review](../reviews/internal-reviews.md).

- Over fake tunnels, the responder sent to a gateway with a guard's role after such an outage in 20 of 20 seeds, and in none without the half cure. `QuietStreamTest` now has that case.
- Whole routers in virtual time were cut off for 12 to 100 s. In 3 of 18 outages of listed routers, one of their own guards lacked its role only while the line was down. In 36 outages of unlisted servers none did.
- It was not shown on real processes, and the caller's inference was only read. In about 100 seeds of the fault search, the half cure took 18 leases, and nothing was sent to one of those while it had a guard's role.

It was undone because what it spared is an explicit failure, and what it risked is a guard's secrecy. A new attempt must judge the role at each use.

**Not built.** An initiator could send its leases whenever any one has gone. But every planned retirement would then make all its quiet streams send within the same 10 s,
in every network and on every line, for a fault that needs a small and divided one.

## With the one controller

An initiator now sends its leases whenever any that it offered has gone. A responder still judges a lease only when it is sent, so nothing more is shown of its roles. Both tests pass unchanged.
The cost is the one named above: all of an initiator's quiet streams send one datagram within the same 10 s, at each retirement of an inbound tunnel. Responders, which may have many thousands, do not.
