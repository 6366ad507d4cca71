# Streams that began during an outage of the floodfills time out, while newer ones pass

    Status: fixed
    Test: SharedLookupTest

Every failure is explicit, so promise 1 holds. R14 does not.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at 8909c2be, seed 27011, once: 125 streams. All floodfills were paused from 31 s to 126 s, and seven of eight were killed at 140 s.
Between one pair of destinations, streams that were opened at 115 to 117 s were delivered at 139 s. Most of those opened at 103 to 110 s timed out, with nine or more seconds of their deadlines left at that moment.

**Cause.** Each stream paced its own lookups. Once the failed ones had spent the peer's retry budget, a stream waited up to 10 s for its next, though another had put the lease set in the cache meanwhile.

**Cure.** A stream whose lookup is put off waits in its destination's `StreamTable`, and is given whatever any other stream finds. A first cure only let it ask without budget, which still left its pause of up to 3 s.
Both were shown in virtual time. The plan on real processes was not run again for this.
