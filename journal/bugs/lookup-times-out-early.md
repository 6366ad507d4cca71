# A `lookup` can get `timeout` a moment after it was asked

    Findings: new
    Status: fixed
    Test: PatientLookupTest, verify/harness/run slots short
    Found by: ./check, at 4498513b

`slots short` broke R78 in one run of six under load: an outsider got `timeout` 0.8 s after an offline address had first got `not_found`.

**Cause.** The product, and not the judge. In kept histories, lookups got `timeout` 0 to 1.5 s after they were asked. A request shares the search that is under way, and was given that search's timeout, however late it had joined.
A search also ends at once in a timeout while the key's floodfills have lately changed. That ends for each key at another moment, some seconds apart, since 45 s pass after each promotion.

**Cure.** A `lookup` whose search times out before its own 9 s have passed searches again. So what it is told holds at least 9 s after it was asked.
The judge's [exception for shared searches](judge-forgets-a-shared-search.md) is gone, which makes the rule stricter.

**What remains.** The rule would still fail if one key's floodfills became sure over 9 s after another's. Of the nine relays, five promote themselves within about 4 s of each other.
