# Slow answers could confirm a time that was over 3 s off

    Findings: new
    Status: fixed
    Test: NetworkClockTest

**How it showed.** Found by the second reader of [the cure for slow lines](slow-line-has-no-time.md), by reading, and shown only in a unit test. After a pause of 3.4 s that stopped both clocks, answers that took 3 s on their way back, from peers half a second slow, ended the doubt and left the time as it was.

**Cause.** A sample confirms a time within 1.5 s of it, and may now itself be 1.5 s off. That used up all of the 3 s that promises 1 and 3 allow. Before that cure it was 2.5 s.

**Fix.** The difference and half the round trip must together be at most 2.5 s. Nothing changes for round trips of up to 2 s.

**Cost.** On a line that delays one direction by over 2.5 s, a right time is no longer confirmed, and a quorum has to replace it.

**Attacked.** Only read, and nothing was found. The margin is never below 1 s, since no round trip of over 3 s counts.
