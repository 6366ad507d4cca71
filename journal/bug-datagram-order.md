# Datagrams did not arrive in order

    Findings: A11
    Status: fixed
    Test: DatagramsTest

**How it showed.** Numbered datagrams overtook each other in 18 of 86 runs, also with no fault.

**Cause.** When two peers each opened a stream, a sender switched to whichever had been used last. Nothing orders one stream against another.

**Fix.** A sender stays with its stream until it has ended, also while it is closing. A failed stream may still have datagrams on their way, so a receiver that has had one on a newer stream drops those.

**What is left, by reading.** The receiver knows a stream's age only by its first arrival. So order can still break if the sender's own router revokes a stream whose very first datagram is in flight, and the next stream's is faster. Closing that needs a number on the wire.

**Cost.** Two peers that start at once keep two streams. A datagram for a stream that is closing is dropped.

**Rerun.** The test.
