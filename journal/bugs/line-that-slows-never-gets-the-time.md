# A router whose line slowed after its start never got the time

    Status: fixed
    Test: SlowLineTest.aServerGetsTheTimeAgainOnALineThatHasSlowedSinceItsStart
    Found by: a model testing b664abbb

On real processes, three unlisted servers ended up on lines with round trips of 3.2 s. One's line slowed just after a restart, one was often frozen in its first 30 s, and one's wall clock was stepped after its line had slowed. Each waited for `time` with four working links, and was not reached in 180 s. That breaks promise 4.

**The cause.** The clock drops a sample that took over 3 s, unless the line counts as slow. The only sign of that was a late response to a dial that had been given up. An unlisted router pings through its guards, whose links were open, and so dials nobody. A lasting state was learnt only from an event that had stopped happening.

**The cure.** `LineDelay` also follows the acks of the links that the router has dialled. The line is slow if one took 2 s or more, and no other has been prompt since its packet was sent. The first prompt ack ends that. Only the clock uses this: dials still learn from a failed dial, so that a router which is short of CPU does not also become slower to notice a dead neighbour.

With the cure, the same three servers were reached after 22, 30 and 4 s (one run).

**What it costs.** While all of its neighbours are that slow, a router takes samples of up to 8 s, and allows for their larger error in what it signs. Guards that agree to answer late can cause that, as they could by answering dials late.
