# An overloaded sender uses under three quarters of very narrow gateways

    Findings: K90
    Status: open
    Test: LoadTest.norOnAnySeedAtTheNarrowestGateways
    Found by: a sweep of seeds, after bac96f4a

`LoadTest.overloadNeitherCollapsesNorLasts` wants over 75% of what a bottleneck can carry. Its own seed always passes. With gateways of three datagrams a second, 14 of 30 other seeds miss: ten by under four points, and the worst has 57%.
Its other two cases, and `FullGatewaysTest.norWhenBacklogsWaitForRoom`, passed all 30.

**Cause.** Two rules for crowds also catch a lone sender, whose acknowledgements are far apart only because the gateways are narrow. `PeerFlow.onTurnedAway` rests after a drop unless something arrived in the last 600 ms.
`CongestionWindow.onDropped` cuts the window deeply unless something arrived in the last round trip.

**Tried,** on seeds 100 to 129, in virtual time:

| no rest within | slight cut within | worst share | median | failed messages |
| --- | --- | --- | --- | --- |
| 600 ms (today) | 1 round trip | 59% | 74% | 2 |
| 2 s | 1 | 72% | 78% | 0 |
| never rests | 1 | 76% | 82% | 1 |
| 600 ms | 3 | 65% | 93% | 1 |
| 1.2 s | 3 | 74% | 93% | 0 |
| 2 s | 3 | 75% | 91% | 1 |

A slight cut to 93% in place of 85% changed nothing. None passes every seed, and none was measured on the crowds that the rules are for, so none was kept. The limit was not changed.
Next, judge the last two on `PopularAddressTest` and `FullGatewaysTest` over ten seeds, or scale both times by the usual gap between acknowledgements.
