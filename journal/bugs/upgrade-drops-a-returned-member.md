# A member who had left and come back was dropped by the upgrade

    Findings: new
    Status: fixed
    Test: UnusualHistoriesTest.aMemberWhoLeftAndCameBackBeforeTheUpgradeIsAMember
    Found by: a model testing the clients, at 9300dcf1

**How it showed.** With `bac96f4a`, Ben left a group and was added again. Cem fetched both posts after upgrading, and never wrote to Ben again.

**Cause.** Every invitation of version 1 counts as 0, so the tombstone of the first also ended the second.

**Fix.** A `leave` of version 1 removes its sender and leaves no tombstone, as it did in that release.

**Cost.** An old list that crosses an old `leave` still brings the leaver back, until the founder's upgraded chat sends another.
