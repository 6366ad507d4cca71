# A popular address can have too few cache nodes

    Findings: new
    Status: fixed
    Test: HotKeyLoadTest

In a network of about 50 to 100 floodfills, a few of them could get four times their share of a popular address's lookups, or more. No lookup failed because of it.

**How it showed.** R37, in [the plan](../reviews/promise-checks.md) `hot-key` on seed 8103. All 1,440 lookups were answered, but the eight busiest of 50 floodfills served 65% of the requests, where the rule allows 60%.
Eleven cache nodes served about 375 each, the replicas about 48, and the others under 17.

**Cause.** From 48 subnets on, a key's cache nodes were those that share its first bit, less its eight replicas. `Lookup` said that they then carry at most twice the mean load. But an even half of 50 leaves only 17,
and the halves are not even. This key's had 19 floodfills, and about 6% of halves are as small. The replicas were spared, but the next nearest floodfills got most of their load.

**Fix.** Under 128 subnets, [any floodfill but the replicas](../../docs/protocol/netdb.md#popular-keys) is a cache node. An even half of 128 leaves 56.

**Cost.** Between 48 and 127 subnets, replicas push a popular record to twice as many cache nodes. That is at most 119, as they already did at 254 subnets.

**Rerun.** `DeadHotKeyTest`, which has 96 floodfills, and the tests of floodfills and lookups. Not the plan `hot-key`.
