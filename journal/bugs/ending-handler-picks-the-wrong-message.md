# A handler that ended just as messages came was followed by the wrong one

    Status: fixed
    Test: HandlersIT.aHandlerThatEndsAsMessagesComeIsFollowedByTheFirstOfThem, RandomFaultsIT.theContractHolds
    Found by: RandomFaultsIT, once, for Node on a busy machine

**How it showed.** A message of a series began before an earlier one on another of its streams. It was in no release.

**The cause.** When a handler ends, the series' next message is chosen among its own stream and those that are queued. A stream that had only just come was not queued yet.

**The cure.** Both libraries queue what has come before they choose. The scripted case fails without that only for Node: Python has the same gap, but its loop runs in another order there. It costs nothing.
