# An overloaded sender uses under three quarters of very narrow gateways

    Findings: K90
    Status: open
    Test: LoadTest.norOnAnySeedAtTheNarrowestGateways
    Found by: a sweep of seeds, after bac96f4a

`LoadTest.overloadNeitherCollapsesNorLasts` wants over 75% of what a bottleneck can carry. Its own seed always passes. With gateways of three datagrams a second, 14 of 30 other seeds miss: ten by under four points, and the worst has 57%.
Its other two cases, and `FullGatewaysTest.norWhenBacklogsWaitForRoom`, passed all 30.

The cause has not been traced, and no cure was tried. The limit was not changed.
