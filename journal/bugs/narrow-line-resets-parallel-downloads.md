# On a line of 128 kbit/s, downloads that run together are reset

    Findings: new
    Status: fixed
    Test: BurstsTest.parallelDownloadsToANarrowLine, PeerAllowanceTest.aNarrowPeerIsSentNoMoreThanItTakesInAFewSeconds
    Found by: a model testing the core, at f14d457b

A SOCKS visitor with a steady downlink of 128 kbit/s fetched six files of 150 kB at once, among twelve real relays 40 ms apart. Seven of 12 were reset. No byte was wrong.

[A limit for each peer](slow-visitor-is-reset.md) does not cure it: at 21615c99, 11 of 18 were reset, and none of 102 at 500 kbit/s.

**Traced,** in virtual time, with `sim --explore --loads` (seeds 17 and 51). The receiver's downlink is the bottleneck, and nobody tells the sender so before its first windows are out.

1. A lease's window starts at 128 datagrams, and a wide lease's at 2 MiB. A receiver asks for wide tunnels for any transfer, since it does not know its own downlink. On 256 kbit/s, a sender put out 1 MB in 6 s for a message of 480 kB.
2. Its inbound tunnels then report queues of 6 s, so the receiver closes them (`TunnelPool.onLongQueue`), and all that they held is lost. The next ones fare no better, since the queue is for its own line.
3. The sender resends to the new leases with fresh windows. Meanwhile the line stands idle for seconds. A message that needs 20 s took over 45.

[Admission](../decisions/one-admission.md) now keeps the backlog to such a peer small, which cured most seeds. What is left is a lone long message, or some twenty new streams, to a downlink of 2 Mbit/s or less. Of six or twelve messages of 1 MiB to such a line, one timed out in four runs of ten; before, six of six did.

**Tried:** keeping an inbound tunnel whose long queue is at its guard, or which is busy. Of five failing seeds two passed, and one of two that had passed failed. It was not kept.

**Fix.** [One window for all of a peer's leases](../decisions/one-admission.md#a-window-for-the-peer-for-narrow-downlinks), and a receiver that keeps the tunnels which queue for its own line.
[Several senders at once](many-senders-overfill-a-narrow-line.md) can still overfill it, and [a few timeouts are left](rare-timeouts-on-the-narrowest-lines.md). The cure is shown in virtual time only.
