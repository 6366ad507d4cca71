# A popular address can have too few cache nodes

    Findings: new
    Status: open
    Test: HotKeyLoadTest

In a network of about 50 to 100 floodfills, a few of them can get four times their share of a popular address's lookups, or more. No lookup has failed because of it.

**How it showed.** R37, in [the plan](promise-checks.md) `hot-key` on seed 8103. All 1,440 lookups were answered, but the eight busiest of 50 floodfills served 65% of the requests, where the rule allows 60%.
Eleven cache nodes served about 375 each, the replicas about 48, and the others under 17.

**Cause.** From 48 subnets on, a key's cache nodes are those that share its first bit, less its eight replicas. `Lookup` says that they then carry at most twice the mean load. But an even half of 50 leaves only 17,
and the halves are not even. This key's had 19 floodfills, and about 6% of halves are as small. The replicas were spared, but the next nearest floodfills got most of their load.

**To try.** Let `Lookup.cacheNodeBits` be 0 up to 128 subnets, and say so in [the protocol](../docs/protocol/netdb.md#popular-keys). The test passes with that; nothing else was run.
