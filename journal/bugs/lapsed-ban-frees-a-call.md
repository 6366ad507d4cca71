# A call that had been held back was sent when a dead relay's ban lapsed

    Findings: new
    Status: fixed
    Test: SafeRouteTest

**How it showed.** `untilThenAnOpenStreamSendsNothing` failed on two of eight seeds, both before and after the redesign of membership. After it, seed 0 was one of them.

**Cause.** Two relays died, and the desk's builds found that at 6.5 s. The midpoint fell below one of its cards, so it stopped calling. Their bans lapsed 15 s later, half a second before gossip began to remove them.
The roles shifted back, and the message left within 0.2 s.

**Fix.** A witness that has seemed to be a possible far end counts as one for 30 s more, which is the longest pause between two rounds of gossip.

**Cost.** After the roles have shifted for a moment, a source or a desk waits 30 s longer.
