# Datagrams did not arrive in order

    Findings: A11
    Status: fixed
    Test: DatagramsTest

**How it showed.** Numbered datagrams overtook each other in 18 of 86 runs, also with no fault.

**Cause.** When two peers each opened a stream, a sender switched to whichever had been used last. Nothing orders one stream against another.

**Fix.** A sender stays with its stream until it has ended, also while it is closing. A failed stream may still have datagrams on their way, so a receiver that has had one on a newer stream drops those.

The receiver knows a stream's age only by its first arrival. So if a stream fails early while its very first datagram may be on its way, the sender pauses until that can no longer arrive. A number on the wire was rejected: it would need state that outlives a restart.

**Cost.** Two peers that start at once keep two streams. A datagram for a stream that is closing is dropped, and so are those to one peer for up to 51 s after such a failure.

**Rerun.** Three plans of the review's `record` on real processes, with 1,410 datagrams. It used to show this in one run of five, so the unit test is the better evidence.
