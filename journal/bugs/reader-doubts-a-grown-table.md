# A reader doubts floodfills that are sure, for up to 27 s after its table has grown

    Status: fixed
    Test: CensusTest; `verify/harness/run slots short`
    Found by: the `slots` plan, in 4 runs of 8

**How it showed.** In a new network of nine relays, five are promoted in the first 15 s. The keepers were sure of an absence from 56 to 61 s, but one visitor's lookups of an offline address ended in `timeout` until 58 to 85 s. The plan asks until 70 s, and so broke `R78 outsider-not-told-not-found`.

**Cause.** A reader asked that its own table be steady, as a floodfill does. An unlisted router takes its census only when it syncs, which is seldom, so the 45 s began late and were seen to end late. And growth is no reason for a reader to doubt: a floodfill that is new says so itself, and the older ones have seen their tables change.

**Fix.** A reader asks only that its table has not shrunk, and has not lately been a minority's (`Census.isComplete`). The plan is unchanged.
