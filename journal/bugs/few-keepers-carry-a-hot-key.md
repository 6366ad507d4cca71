# Among few floodfills, a keeper serves over three times a floodfill's share of a popular address

    Status: open
    Test: HotKeyLoadTest.norOverTwiceAFloodfillsShare (expected to fail)
    Found by: a model restoring a check that had been loosened

**How it shows.** The check allowed any floodfill twice the average. Since [only a third keep records](../decisions/records-or-addresses.md), it took the average of those. The old limit fails:

| floodfills | keepers | the busiest, of 2,160 requests, for three addresses | the old limit |
| --- | --- | --- | --- |
| 50 | 17 | 152, 146, 146 | 86 |
| 150 | 48 | 75, 80, 70 | |

So with as many keepers as there were floodfills, the busiest is within that 86, and a large network is not affected. Those are single runs in virtual time, and no lookup failed.

**Cause.** Every keeper of the small network already serves the address. The other floodfills may hold unlisted routers' IP addresses, so promise 2 forbids them to be cache nodes. Only fewer requests, or more keepers, would cure it.
