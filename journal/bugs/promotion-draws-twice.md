# A new network promoted too many floodfills

    Findings: new
    Status: fixed
    Test: FloodfillPromotionTest

**How it showed.** `aLargerNetworkPromotesAFewAndKeepsThem` failed on seed 212. Of 60 routers 24 were floodfills, where 12 are wanted and 23 allowed.

**Cause.** Each relay draws with the probability that would just fill the gap. A promotion takes over 3 s to become known, and relays drew again after 2 s, so the gap was filled about twice.

**Fix.** They draw at most every 4 s.

**Cost.** If a round of draws leaves a shortage, the next comes 2 s later than it did. The test of a restart after every floodfill has died still passes.

**Rerun.** On seeds 207 to 214 there were 15 to 24 floodfills before, with the 24 on seed 212, and 12 to 16 after. The test is unchanged, and only such a seed fails without the fix: `scripts/seeds`.
