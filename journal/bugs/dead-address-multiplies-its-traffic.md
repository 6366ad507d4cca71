# A busy address that died cost the network four times its packets

    Findings: new
    Status: fixed
    Test: DeadLeasesTest
    Found by: a model simulating the death of a hot address, at b4609645

**How it showed.** While the only hot address of 100 simulated routers was down, the network sent 4.2 to 4.7 times its earlier packets. Messages' datagrams rose ninefold, though no more messages were offered.

**Cause.** A NACK for a dead lease comes in half a round trip. It is no timeout, so it neither took from the retry budget nor limited the stream to probes. Each stream sent all its waiting messages to one lease after another,
and a hot address has sixteen. The backoff belonged to the lease, so there was always one whose backoff had ended. The limit of 512 failures for a peer is never reached by a crowd of senders with a stream or two each.

**Cure.** [The stream itself backs off](../decisions/backing-off-from-dead-leases.md). That halves the packets. Lookups are now the largest part of what is left.
