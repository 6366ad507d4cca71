# Honest applications, within every limit, exhausted the router's heap

    Findings: H6
    Status: fixed
    Test: LineBufferTest, OutputQueueTest, LabelledStreamsTest, LongLinesTest, ApplicationSocketIT

**How it showed.** Applications connected one after another, and each sent one message of 1 MiB. After 59 the router exited with `OutOfMemoryError`.

**Cause.** A line's buffer shrank only at the next read. More widely, each connection had limits with no sum: 3 MiB of line, 8 MiB of replies, and one message of any size in each queue that was empty.
`closed` events for strangers' streams had no limit at all.

**Fix.** `LocalMemory` divides the share of the heap that `MemoryPlan` gives to local connections.
- A buffer shrinks as soon as its line is taken. Only three connections read a long line at once (`LongLines`). Charging by the byte was rejected, since many half lines would deadlock.
- Replies, events, messages and unsynced mail share one `Budget`, and waiting sends another. Both use dynamic thresholds. An empty queue still always has room, but only for 16 KiB.
- An application that is not reading gets no new streams and no `published`.
- Byte streams' windows get twice one destination's limit, and not four times.

**Not in the sum.** Up to 64 KiB of line and 16 KiB a queue for each of at most 512 connections, which the collector's slack must cover, and the backlog of each SAM control socket.

**Cost.** The heap's ceiling grows by the 77 MiB that this takes. When many applications are slow at once, a large message fails with `peer_full` or `no_capacity` sooner. Several mailbox readers that never read can keep large messages from all others. Requests are read 32 KiB at a time, not 256.

**Rerun.** The review's `many_senders` on real processes, and `ApplicationSocketIT`. No real run has filled all the budgets at once.

**Attacked.** A second reader went through the budgets, by reading. Nothing is unbounded. About three applications that stop reading can keep messages of 1 MiB from the others, whose senders are told `peer_full`.

**`LongLinesTest` was seen to fail** without the limit on turns, and without closing a stalled connection. Two gaps were closed, each with a test that fails without its rule: no more connections are closed than are waiting, and `ApplicationSocketIT` shows that real connections ask for a turn at all.
