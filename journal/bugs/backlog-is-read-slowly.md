# A drop's large backlog is read at only about 60 messages a second

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aBacklogOnAFastLineTakesFewRoundTrips, verify/harness/run drops two
    Found by: the harness, at 42c14851

R90 broke at 42c14851, with seed 93001. A tenth of the cores' time was idle. Every message came, once and in order.

| plan | reader | backlog | it took | R90 allows |
| --- | --- | --- | --- | --- |
| `two` | two owners, each on a new machine | 7,780 and 7,750 messages | 124 s and **134 s** | 128 s |
| `five` | five owners, likewise | 3,017 to 4,849 | 70 to 101 s | 128 s |

The limit is the harness's own, and no document states it.

**Cause.** A page had at most 256 KiB, and each took a round trip.

**Fix.** Pages grow to 960 KiB while they take under 3 s. In virtual time, 6 MB take 16 s where they took 37. On real processes at e4260422, `two` read 2,439 and 4,262 messages in 17 s and 30 s, or about 140 a second, on busy cores. Those backlogs were smaller than the ones above.
A host now holds up to 960 KiB for one scan's answer.
