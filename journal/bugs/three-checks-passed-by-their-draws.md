# Three tests passed only on their own draws

    Status: fixed
    Test: FullTableTest.afterAPartitionAFloodfillPingsOnlyASample and aSleepingDeviceCatchesUpCheaplyAtEachCall, SlowRoutersTest.whileMostAreFarBehindAMessageWaitsAndGoesWhenTheyHaveCaughtUp
    Found by: the deletion of an unrelated timer, which moved the draws

The first two also failed without that deletion, on two and three of six other seeds. No test was changed.

| what showed | cause | cure | afterwards |
| --- | --- | --- | --- |
| When 400 floodfills came back, a floodfill pinged 101 to 118 of them, where under 100 are allowed | They come in nearly thirty small answers, and at least four of each answer were pinged | Those taken back in the last 10 s count as one return | 51 to 61 pings, on six seeds |
| A sleeping device's call took up to 105 kB, where 75 are allowed | An answer has room for a third of 90 changes. Each further comparison began at a random bucket, and fetched again what a dead verifier was holding up | The next round asks only about the buckets that were left | 54 to 71 kB in 17 of 18 calls |
| A router whose neighbours were 4 to 7 s late did not see an overload | That took two uneven rounds in a row, and a round of three votes often misses the prompt neighbours or the late ones | Two within 8 s | It holds the message back |

**Wrong guesses.** That floodfills which had just died were spoiling the samples: leaving them out changed nothing. That it would do to begin each comparison where the last had ended: the held-up buckets were still fetched again at the end. That two uneven rounds of three would be enough: they came three and four apart.

**What is left.** On one of those six seeds (`-Dhollowmere.seed=2`), one call takes 91 kB, and the device's table is not complete when it goes back to sleep. The table was not complete before either.
