# A steady but slow reader had accepted messages fail, with no fault

    Findings: new, long-burst-is-now-refused
    Status: fixed
    Test: SteadyReaderTest, LateReaderTest, LoadTest.quickReceiptsOpenTheWindowToItsLimitAndNoFurther, DatagramsTest.aFirstBurstHasTheWholeWindow
    Found by: a model testing the core, at bac96f4a

**How it showed.** An application acknowledged 50 messages a second. Of 5,000 that were accepted for it, 1,988 failed with `timeout`.

**Cause.** A stream accepted 4,096 messages whatever the rate of receipts, and that reader needs 82 s for so many.

**Fix.** A stream starts with room for 32, and then accepts what its reader would acknowledge in 25 s ([the rule](../../docs/protocol/streams.md#congestion-and-overload)). Readers of 1 to 50 a second fail nothing, nor does an outage of 8 s undo that.

**What failed.**

- 35bc9aed started at 512 and never gave way, which [failed readers that acknowledge in batches](late-or-batched-acks-fail.md). It was taken back. It would also have failed readers of under a dozen a second.
- A rate of receipts takes a late reader for a slow one. So only the wait beyond the shortest counts.
- With a shortest wait that was kept for good, a reader that was prompt once and then 27 or 40 s late held its sender for up to 22 s. It is now forgotten whenever the window gives way.
- SAM's datagrams are dropped when there is no room, so the small start would have cut their bursts. They and byte streams keep the whole window.

**What no sender can know.** A reader that acknowledges nothing for about 5 s looks the same as one that waits for a batch of 4,096, and so is sent that many. If it is slow as well, they fail as before.
So does what is already accepted when a reader slows down to half, and a first burst of 32 to one that needs over 1.5 s for each. [Streams that share a slow reader](two-senders-fail-a-steady-reader.md) have a cure of their own.

**Cost.** A new stream's burst takes one more round trip beyond 32 messages, two beyond 232, and three beyond 1,482. A reader that acknowledges late or in batches delays its sender by 4 to 6 s, usually once. One whose lateness grew steadily to 40 s delayed it by 38 s.
A `send` waits 55 s for room. So a burst that is written without awaiting replies is refused beyond 80 s of its reader's time, where a reader of 100 a second had 96.
Tests that need the whole window at once now ask for it, with the same assertions: `LoadTest.aFullWindowRefusesAndThenSaysWhenThereIsRoom`, `FloodTest` and `StreamMemoryTest`.
