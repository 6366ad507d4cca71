# A break that a fast clock has dated moves on with each host that catches up

    Findings: new
    Status: open
    Test: RegressionStoriesTest.aBreakThatAFastClockHasDatedWarnsNobodyWhoWroteLater (expected to fail)
    Found by: the newsroom's search, seed 6401717, at e9cd27a4

**How it showed.** Two hosts restarted together while one's network time was 45 days ahead. A source wrote two minutes later, and a third host then caught up. The source was told of a break after their tip. Nothing was lost.

**Cause.** A host takes its donors' latest break, but no later than its own present. The first host keeps the wrong date until it restarts.

**What was tried.** Nothing was built. To ignore a date in the future could hide a real loss, since it may stand for any earlier time. A host could instead date its break again, by its monotonic clock, when its time is set back.
