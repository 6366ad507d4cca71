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

**What it costs a crowd.** `crowd` and `strangers` keep about 8,000 and 16,000 streams open at one address, which is more than the shipped heap allows.
No message failed in their recorded runs. Simulated, one run each:

| run | failed | median and p90 of the wait |
| --- | --- | --- |
| `strangers.json --routers 1000 --duration 20 --set traffic.messages_per_router_minute=288`, half its usual load | 1,280 of 86,657, all `peer_full` | 803 and 3,628 ms |
| the same, with 16 times the memory for streams | 0 | 737 and 1,368 ms |
| `crowd.json --duration 40`, with half of the pool and not 15/32 | at least 19,236, beside 189,985 delivered | not known |

The run of `crowd` was killed 2 s after its traffic ended, apparently for lack of memory, so it has no report. Its failures began after 13 s. An address that expects such a crowd needs a larger heap.

**Attacked.** Evictions broke no promise in [a search under short memory](memory-for-sending.md). But the weights [missed some records](settled-fragments-not-weighed.md),
the pool [links destinations](shared-memory-links-destinations.md), and a flood [could end streams that pause for seconds](flood-ends-paused-streams.md), whose cure replaces the rules above for streams that peers opened.
