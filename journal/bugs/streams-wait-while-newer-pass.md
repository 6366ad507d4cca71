# Streams that began during an outage of the floodfills time out, while newer ones pass

    Status: open
    Test: verify/promises/router/record floodfills

Every failure is explicit, so promise 1 holds. R14 does not.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at 8909c2be, seed 27011, once: 125 streams. All floodfills were paused from 31 s to 126 s, and seven of eight were killed at 140 s.
Between one pair of destinations, streams that were opened at 115 to 117 s were delivered at 139 s. Most of those opened at 103 to 110 s timed out, with nine or more seconds of their deadlines left at that moment.

**The cause was not traced.** It looks as if a waiting stream is not woken when another to the same peer finds the way. The machine was short of CPU, though the checker stalled for only 4 s.
