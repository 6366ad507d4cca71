# With 15 of 16 bridges blocked, a restart took 47 s

    Status: fixed
    Test: BridgeClientTest.theLastOfSixteenBridgesIsReachedWithin25SecondsIfTheOthersAreBlocked
    Found by: a model testing b664abbb

**How it showed.** The working card was the last in the file.

**Cause.** The gap between dials grew after every six, before each bridge had had one try.

**Fix.** It grows only after a round of all routes, and as many dials may be under way. Sixteen bridges with two addresses each, all but the last blocked, still take 48 s.

**Cost.** Up to one open socket for each route, in place of six.
