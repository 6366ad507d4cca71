# A test's virtual clock ran on while the kernel still held its bytes

    Findings: K86
    Status: fixed
    Test: AbandonedStreamTest
    Found by: CI, at bac96f4a

**Cause.** The fault was the fixture's. `TestReactor` serves real sockets under a virtual clock, and moved the clock whenever none was ready. Five virtual minutes take about 50 ms, so one delayed ack or resent segment on loopback
used up a stream's whole idle time. How much of an upload was written before the browser left also depended on the kernel.

**Shown** by dropping 3% of large loopback packets with nftables: `norForHoursByTakingUploads` then failed in three runs of three. Without that it passed 30 times on full cores. Which case failed in CI is not recorded.

**Fix.** An application can tell the reactor that it will write, or read, without pause until the end. While the router waits on such a socket, only the kernel can be late, and the clock stands still.
The test's sizes, times and assertions are unchanged. It then passed 30 times with those drops.

**What lost.** A larger upload with real pauses (3fd9f7bd) only makes the race rarer. A first version of this fix held the clock only while the router waited to write, and missed the last bytes, which it had already handed to the kernel.
