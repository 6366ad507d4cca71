# Several streams to one slow reader can still have accepted messages fail

    Findings: new
    Status: open
    Test: SteadyReaderTest.soIsASecondStreamToTheSameReader (expected to fail)
    Found by: a model trying to break the cure for steady readers, at f52090fb

**How it showed.** On real processes, an application took 50 messages a second from two streams, in their order of arrival. Of 5,000, about 1,400 failed with `timeout`. One stream alone [now fails none](steady-reader-fails-its-stream.md).

**Cause.** The second stream's messages wait behind up to 25 s of the first's. To its sender that looks like a reader that waits for a batch, so after about 5 s it sends 4,096.

**Tried,** in virtual time, with the second stream 1 s or 20 s after the first:

| queue aimed at; patience, s | two streams | readers that acknowledge late or in batches |
| --- | --- | --- |
| 25; 3 (today) | about two thirds fail | delay their sender by 4 to 6 s |
| 10; 3 | the same | not run |
| 10; 12 | none fails | by 12 to 17 s |

The last was not kept. That delay comes out of a batch's 45 s, and by reading a third stream would wait 20 s and fail again.

**To try.** The receiver could say in its ACK that the application is still acknowledging earlier messages of other streams. A reader that is always late looks the same, so a new stream to a busy one that is 30 s late would get 232 messages through in its first minute. Sends that work today would be refused.
