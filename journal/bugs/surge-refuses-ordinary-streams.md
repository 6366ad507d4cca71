# A surge made a destination refuse its ordinary messages

    Findings: A6
    Status: fixed
    Test: StreamAdmissionTest

**How it showed.** In the audit's `overload_restarts`, 12 to 34% of the messages between untouched ends failed with `no_capacity`. They fell on a few destinations.

**Causes.** One refusal made a destination count as surging, at any rate, which halved its limit and so caused the next. Retries
for one peer counted as a surge, and their turns were charged to the limit of all others. A destination that started during the
congestion had a usual rate of nothing.

**Cure.**

- A surge is judged by the rate of requests alone.
- Streams to a peer that is asked for again and again are judged by all requests, and other streams by the number of peers asked for.
  The others are served first, and the former's turns and refusals do not count against them. Counting a peer once for *all* streams, as the review
  proposed, would have let a surge to one peer pass unlimited.
- A destination's first minute counts as usual whatever the harm, and meanwhile it is assumed to start a stream every 4 s.

**Cost.** A new destination may start about 15 streams in its first minute of congestion, where it got about 8.
The simulated `overload` (350 routers, 170 s, events moved up, seed 7) confirmed 127,788 messages and timed out 2, against 126,977 and 43 before.

**Rerun,** once each, on real routers: the audit's `overload_restarts --seed 2 --routers 20`, unchanged. Before, 149 of 933 messages between
undisturbed ends failed. After, none of 802 did, and every rule held. The review's `record surge` was not run. A surge still
[slows conversations at first](surge-stalls-conversations.md).
