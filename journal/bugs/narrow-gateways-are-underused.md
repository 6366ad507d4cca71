# An overloaded sender uses under three quarters of very narrow gateways

    Findings: K90
    Status: not a bug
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

**Tried next:** both rules took a sender for a lone one if it averaged an acknowledgement in 0.6, 1 or 2 s. With each, 15 of the 30 seeds still missed.

**A trace showed why.** Once its streams are open, the sender of the worst seed gets about 96%. What it loses is the first 50 s, which go into opening them. At that rate the fixture's queue of 300 ms holds one datagram.
A session init is a burst of several, so every try is told "busy" by an idle gateway, and the sender rests as it would in a crowd.

A real gateway takes 40 datagrams within its reservation, and beyond that 700 ms of each source's. With 700 ms the same thirty seeds get 92 to 98%, and no message fails (`norOnThoseSeedsIfTheyQueueAsLongAsARealGateway`).
So it probably does not occur with real gateways.

**A second model, reading it at 15300e78, agrees.** `GatewayHop.offer` takes a burst of 40 whatever its queue, and `mayBorrow` has the 700 ms. So an idle gateway refuses no session init, and the fixture's does.
The new test has the same seeds, load and limit, and still leaves out that burst. Neither model ran real gateways at that rate. The old test stays, as a record of the fixture's case.
