# A break that a fast clock has dated moves on with each host that catches up

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest.aBreakThatAFastClockHasDatedWarnsNobodyWhoWroteLater
    Found by: the newsroom's search, seed 6401717, at e9cd27a4

**How it showed.** Two hosts restarted together while one's network time was 45 days ahead. A source wrote two minutes later, and a third host then caught up. The source was told of a break after their tip. Nothing was lost.

**Cause.** A host takes its donors' latest break, but no later than its own present. The first host keeps the wrong date until it restarts.

**Fix.** A host keeps its break's age by the monotonic clock, and a donor gives that age in its answer to `Join`. `Break` keeps the first date for as long as the age bears it out, and otherwise dates the break by the age.

| option that lost | why |
| --- | --- |
| Ignore a date in the future | It may stand for any earlier time, so that could hide a loss |
| Always date by the age | The date would creep with each restart, drift and suspend, and readers take every change for a new break |
| Move it back on the network's time alone | A slow clock would then hide a loss. The machine's own clock must agree |
| Put the age into every response | Hosts of one group could no longer be upgraded one at a time |
