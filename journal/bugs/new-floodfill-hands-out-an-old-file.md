# A relay that became a floodfill handed out an old network file

    Status: fixed
    Test: NetworkFileSpreadTest.aRelayThatBecomesAFloodfillDoesNotWaitForItsPoll
    Found by: the whole check, in StrandedRouterIT

**How it showed.** A router that started just after a new edition was published kept the old one. In one of two new networks of ten, two routers that were floodfills by the end still had the old edition after 50 s. Three of six clients fetched that, which ends their round for three hours.

**Cause,** by reading and in a simulation. News goes only to floodfills. A relay that was promoted after it had passed waited for its poll, which comes about every ten minutes.

**Cure.** It polls when it is promoted, and again about 10 s later, for news that passed before others knew of it.

**Rerun.** In six new networks, all 36 clients had the new edition within 28 s.

**Cost.** Four short calls for each promotion.
