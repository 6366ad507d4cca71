# The slots' judge failed a lookup that had joined an earlier search

    Findings: new
    Status: fixed
    Test: verify/harness/run self-test
    Found by: ./check, at 1789d1f4

`slots short` broke R78 once: an outsider got `timeout`, and not `not_found`.

**Cause.** Young floodfills deny nothing, so the rule applies from the first `not_found` for an offline address, which came at 56.8 s. The outsider asked at 57.5 s, and joined its own search of 49.3 s, which ended at 58.0 s.
A lookup of the offline address at 49.3 s had timed out too. So the two were treated alike, as R78 promises.

**Fix.** The rule also leaves out a request that joins such a search: one on the same connection, while the earlier request is unanswered, and within 10 s of it. Three forgeries show that each condition is needed.

**Cost.** None.
