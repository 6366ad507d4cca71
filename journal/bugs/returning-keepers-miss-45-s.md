# A restart missed its 45 s when dead keepers came back

    Status: fixed
    Test: ChangeOfSidesTest.anUnlistedRouterSoonLearnsThatTheKeepersAreBack
    Found by: a model testing the move of records to keepers, before its release

On real processes, the highest four of eight relays died with a server, which restarted at once. They came back 26 s later. The server was reached after 46 to 54 s, where it had taken at most 25 before [that move](../decisions/records-or-addresses.md).

**The cause.** The floodfills that had kept records meanwhile erased them as soon as the others were back. Owner and reader learnt of that only in their next round of gossip, up to 20 s later, and had just waited for the deaths.

**The cure.** For a minute after a small table has shrunk, an unlisted router gossips every 4 s, as a floodfill always does. Hurrying on a refusal would be more direct, but would let a floodfill make the router behind a key act at a time of its choosing.

**What it costs.** About twelve more exchanges for each unlisted router after a floodfill's death. Keepers that return later than that are still noticed only within 20 s, and so are all by a listed router that is no floodfill.
