# Several streams to one slow reader had accepted messages fail

    Findings: new
    Status: fixed
    Test: SteadyReaderTest.soIsASecondStreamToTheSameReader, BurstsTest.eightSendersShareOneSlowReader
    Found by: a model trying to break the cure for steady readers, at f52090fb

**How it showed.** On real processes, an application took 50 messages a second from two streams, in their order of arrival. Of 5,000, about 1,400 failed with `timeout`. One stream alone [now fails none](steady-reader-fails-its-stream.md).

**Cause.** The second stream's messages wait behind up to 25 s of the first's. To its sender that looks like a reader that waits for a batch, so after about 5 s it sends 4,096.

**Tried,** in virtual time, with the second stream 1 s or 20 s after the first:

| queue aimed at; patience, s | two streams | readers that acknowledge late or in batches |
| --- | --- | --- |
| 25; 3 | about two thirds fail | delay their sender by 4 to 6 s |
| 10; 3 | the same | not run |
| 10; 12 | none fails | by 12 to 17 s |

The last was not kept. That delay comes out of a batch's 45 s, and by reading a third stream would wait 20 s and fail again.

**Also tried: the receiver says that its application is busy with other streams.** The commit is "Tell a sender when its messages wait behind other streams'". A `delay` of 65,535 carried that, which older routers ignore.
It was sent only while the application acknowledged in order, without pause, and over twice as late as at its best, so readers that are always late or wait for batches were not held up.
The sender then kept its window, and counted the whole of each wait as a queue.

| a reader of 50 a second | result |
| --- | --- |
| virtual time: 2, 3 or 8 streams, 0 to 20 s apart | none failed. Without it, 64 to 92 in 100 do |
| real processes: two senders, 20 s apart, one run | none of 4,724 failed, but **the second sender got 65 through**, and the first 4,659 |
| virtual time: senders that only never give way, and still subtract their shortest wait | two streams failed none. Of three, up to 9 in 100 failed, and of eight up to 15 |

It was taken back. The first stream keeps the queue at 25 s, so a later one stays at 32 messages in that time. By reasoning, its burst of over a hundred would be refused, where today one of several hundred arrives.

**Fix.** The receiver states each stream's window, so the shares are equal by construction ([the decision](../decisions/one-admission.md#a-slow-reader)). Simulated, with a reader of 12.5 messages a second and 3,000 offered at once on 2 or 8 streams:
about 2,250 timed out before, and none does now. About 930 arrive, and the rest are refused with `no_capacity` after 55 s.

**Limit.** Each stream starts with 32 messages, whatever is stated. So streams that begin together must not bring their reader over 45 s of work with those.
