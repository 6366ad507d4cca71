# One peer could fill the heap with records of ACKs

    Findings: D3
    Status: fixed
    Test: StreamMemoryTest

**How it showed.** 4,000 small datagrams a second ended a real router with `OutOfMemoryError` after 100 s. A stream held 1 MB.

**Cause.** `LossDetector` recorded up to 4,096 bare ACKs, and pruned only on an ACK or a timeout, which the peer never caused. Each
record kept its route, with a lease that the peer had just made up. Nothing counted this, and a destination could have 65,536 streams.

**Cure.** A stream keeps 16 records that are not awaited, and one more for each fragment in its send buffer. Bounding only bare
ACKs would have left a sibling: a peer that withdraws its lease causes a retransmission, and a record, just as cheaply.
For the sum, [streams are weighed](idle-streams.md) with their routes, records and grown arrays, against a limit for the router.
A stream that has been forgotten drops its routes, since the scheduler may still refer to it.

**Cost.** The sender of many ACKs judges only the newest 16. No test of streams noticed.

**Rerun.** The review's `routes` attack on ten real routers, with the first half of the cure alone: the router lived through all 550
streams and 106 MB, and then took an honest message of 1 MiB.

**Attacked.** With a new address and three leases for each stream, the weights held. With many short answers [they did not](settled-fragments-not-weighed.md), which is mended.
