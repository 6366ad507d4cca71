# A cut of under 14 s can leave an address with no fresh record

    Status: open
    Test: RenewalTest.halfAreNeverMoreThanOneRoundBehind (expected to fail), thatHoldsWhileRepliesAreLate
    Found by: a model restoring a check that had been dropped

**How it shows.** A signature is good for 24 s. Half of the replicas used to have one under 10 s old, so some outlasted any cut of 14 s. That check went when all came to be renewed together, every 16 s. It fails today, though it still holds while replies are late.

**What it costs.** In virtual time, an owner was cut off for 12 s at eight points of that period. At two of them, every signature had lapsed when it came back. A new caller's first message then took 1.4 and 2.7 s, against 2.2 to 2.4 s at the other six.
So no harm was measured: the owner renews as soon as it is back, and cannot be reached before. A lookup in those seconds gets no record.

**The cure** is to renew in halves again, at twice the cells and replies. That is more than the fault is worth, so it was not done.
