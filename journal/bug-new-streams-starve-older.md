# A short message times out while newer streams to the same peer pass it

    Findings: new
    Status: open
    Test: LoadTest

While a destination has a queue for a peer and keeps opening streams to it, a stream that is already in the queue may get no turn. Its message fails with `timeout` and `not_delivered`, which is true, so promise 1 holds. R13 and R14 do not.

**How it showed.** Found by a tester, in the record of [a run on narrow lines](bug-transfers-overtaken-by-congestion.md#on-narrow-relays) with real processes on starved cores. A router opened about one stream a second to each of six addresses.
One empty message failed after 50 s, while ten later streams to the same address got through. Two of its neighbours took 35 and 41 s. It showed in one run of six.

**Cause.** `SendScheduler.goesFirst` puts a new stream at the head of its peer's queue once that has stood for 500 ms (adaptive LIFO). Nothing bounds how often a stream is passed, and its message has already been accepted.

In virtual time, 60 streams open at once on a slow uplink, and then three in each second, which the line carries with no failure when there was no rush. Of 240 messages, 39 time out. With `goesFirst` switched off, all arrive within 20 s.
The test is `theQueueThatARushHasLeftIsServedWhileNewStreamsKeepComing`, which is expected to fail. That the real failure had this cause is inferred from the order of the outcomes; the router's queue was not traced.

**What failed.** Switching it off is no cure: a new stream then waits behind a surge, and `StreamAdmissionTest` fails. [Earliest deadline first, and serving both ends of the queue](surge.md), lost when they were tried for surges.

**To try.** Let no stream pass one whose message has used half of its time, and have new streams accept no message meanwhile.
