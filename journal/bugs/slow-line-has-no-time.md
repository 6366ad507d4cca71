# A router whose round trips took just over 2 s was never reached after a restart

    Findings: new
    Status: fixed
    Test: SlowLineTest, NetworkClockTest

**How it showed.** Found by a tester of the promises, on real processes. With 2.1 s added to its uplink, a router carried messages until it restarted. It then had links but never the time, so it published nothing. That breaks promise 4.

**Cause.** The clock discarded every answer that took over 2 s, although a dial waits for 2.5 s. An unlisted router asks through a proxy, and so met the limit on a faster line still.

**Fix.** An answer counts for up to 3 s. That alone would leave the vote on a slow line to [the quickest peers](quick-liars-set-the-clock.md), so those who have not answered are awaited for twice the median round trip, between 2 and 3 s.
A router whose answers come within a second waits no longer than before.

**Rerun.** The tester's script: reached after 22 s, where it was not in 120.

**Cost.** Whoever can delay all of a router's answers can now shift its time by 1.5 s, and not 1 s. Of the 3 s that promises 1 and 3 allow, that leaves about 1 s for the error of honest peers' clocks, after half a second of drift.
A limit of 4 s would have left half of that, and was rejected.

**What remains** is [a line that is slower still](line-too-slow-to-join.md).

**Attacked.** By reading and unit tests only. A time that is *set* is within 1.5 s of an honest peer's, plus drift, as said above. One that was [*confirmed* after a doubt](slow-answers-confirm-a-wrong-time.md) could be 3 s off. It is now within 2.5 s, as it was before, which leaves half a second for peers' errors and drift together.
