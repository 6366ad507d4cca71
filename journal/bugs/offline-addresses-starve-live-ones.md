# Writing to thousands of offline addresses failed the messages to online ones

    Findings: new
    Status: fixed
    Test: BurstsTest.offlineAddressesKeepNoMessageFromOnlineOnes, LookupQueueTest
    Found by: a model testing streams under load, at 4498513b

**How it showed.** One destination wrote to 3,000 offline addresses and 40 online ones. Half of the 40 timed out. Only about 20 of the 3,000 got `not_found`.

**Cause.** A denial needs six replies, and every request after a lookup's first round came from a bucket that gained six a second. Spread over all lookups, that brought hardly any to its quorum, and each began again.
They kept all 512 places, so an online address was turned away before it could be preferred.

**Fix.** [One queue, on a budget that replies refill](../decisions/one-admission.md#lookups). On real processes the 40 now arrive within 1.9 s, and all 3,000 get `not_found` within 5 s.

**Limit.** A denial costs about ten requests. On a line too narrow for those, offline addresses still end with `timeout`, and online ones that wait over 30 s to be accepted get `no_capacity`.
