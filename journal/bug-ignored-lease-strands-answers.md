# Answers can time out while the two ends disagree about a gateway's role

    Findings: new
    Status: open
    Test: QuietStreamTest

The failure is explicit, so promise 1 holds. R14 does not.

**How it showed.** Found by a tester of the core, by reading, and then shown over fake tunnels. It has not been seen on real processes.
It needs a network so small that [the roles](relay-roles.md) follow who seems alive, and two routers whose lists differ by more than the margin, as they may in a partition.

**Cause.** A responder ignores a reply lease whose gateway it takes for a guard, but acknowledges the datagram. It must not say which, since that shows its view of the roles.
A quiet initiator sends new leases only when all that it offered have gone. So if the one that was heeded goes first, the responder has no route until the next keepalive, up to four minutes later.
If it ignores them all it can acknowledge nothing, and the initiator goes on sending them.

**What is mended.** The ignored lease was forgotten, so the stream stayed stuck after the two had come to agree. `RouteSelector` now keeps it, and takes it once the gateway has lost a guard's role.
That is what would happen if the peer sent the lease again, but it also happens in an outage, when the peer could not. It costs the memory of at most three leases.

**What is open.** An answer still times out if the responder keeps its view for all of the answer's 45 s. The test of that is expected to fail.

**Why.** An initiator could send its leases whenever any one has gone. That was not built: every planned retirement would then make all its quiet streams send within the same 10 s,
in every network and on every line, for a fault that needs a small and divided one.

**Attacked.** A second reader tried the half cure over fake tunnels, with 20 seeds, and not on real processes. A withdrawn lease was never used, and an answer that was already waiting left once the role had gone.
But a lease that is taken [stays in use when the role comes back](bug-outage-admits-a-guards-lease.md).
