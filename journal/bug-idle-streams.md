# Idle streams kept newcomers out, and filled the heap

    Findings: D6, H5
    Status: fixed
    Test: IdleStreamsTest, StreamMemoryTest, FairPoolTest

**How it showed.** Stock routers opened streams to one address and left them open. At 65,536 every first contact timed out, and before
that the heap was full, so that the router's other addresses stalled too.

**Cause.** The limit was a count for each destination, with no relation to the heap. An open stream was never ended.

**Cure.** `StreamMemory` has the router's pools, from its `MemoryPlan`. Each stream is weighed. The streams that peers opened to one
destination may have nearly half of the pool, and so may its own. Beyond that, or when the pool is full, `StreamPlaces` ends the idlest with
`peer_full`, at both ends. The application's own new streams are refused instead, unless a larger group can give way.

`FairPool` ranks them by their peer's total times their idle time. Plain max-min fairness by peer was dropped on paper: addresses are
free, so an honest peer with six busy streams would lose to a flood with one each. That part keeps one full destination from showing at another.

**Cost.** A destination has room for about 4,000 accepted streams with the shipped heap, and admits 50 a second beyond that. A flood
from many addresses, or an honest crowd of that size, ends streams that have been idle for over a minute. Destinations now share
these pools, which `NeighboursTest` and the threat model list.

The review's test filled the table to 65,536, which can no longer happen. It now opens more streams than fit.

**Rerun,** on real routers. In the review's `idle_streams` no honest message failed or took a second. Its `streams` attack was slowed by
proof of work, and was stopped after eight minutes and over 30,000 tries, of which 20,520 were accepted. An honest message of 1 MiB was then delivered.

**Not rerun.** The scenarios `crowd` and `strangers` keep about 8,000 and 16,000 streams open at one address, by arithmetic. That is more than the
shipped heap now allows, and simulated routers have no other, so their recorded rates will not be reached.
