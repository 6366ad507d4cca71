# The slots' judge failed a lookup that had joined an earlier search

    Findings: new
    Status: fixed
    Test: verify/harness/run self-test
    Found by: ./check, at 1789d1f4

`slots short` broke R78 once: an outsider got `timeout`, and not `not_found`.

**Cause.** Young floodfills deny nothing, so the rule applies from the first `not_found` for an offline address, which came at 56.8 s. The outsider asked at 57.5 s, and joined its own search of 49.3 s, which ended at 58.0 s.
The offline address's search had begun 1.7 s later than that one.

**Fix.** The rule also leaves out a request that joins such a search: one on the same connection, while an earlier lookup is unanswered, and within 10 s of it. Four forgeries show that each condition is needed.

A second reader agreed that the judge was wrong. It found a first version too lax, since that counted sends too, which outlive their searches.
By its reading a like race remains: the floodfills of one key may be sure later than those of another.

**Later.** The product was at fault after all, and [the exception is gone](lookup-times-out-early.md).
