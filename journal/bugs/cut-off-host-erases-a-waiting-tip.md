# A host that heard of a removal just after a tip's date had the other erase it too

    Findings: new
    Status: fixed
    Test: OverdueStoriesTest.aHostThatHearsOfARemovalAfterATipsDateCopiesItBack
    Found by: a model testing the hosts' fixes, at 54b08ef2

**How it showed.** Only Ada had fetched a tip. She was removed while one of two hosts was cut off, over the midnight of its date. That host erased it. Later both had the removal, and a restart of the other erased the last copy.

**Cause.** Nothing had the first host compare again for six hours, and meanwhile its lack counted.

**Fix.** A host that hears of a removal compares again at once, and so copies the tip back.

**Limits.** If the other host restarts before that, the tip still ends at its date. `publish` has then said that the removal may not be in effect. Putting off every sweep until the peer is heard would keep fetched mail for as long as a host is down.

**What it costs.** One comparison for each removal, and at most one more at each start.
