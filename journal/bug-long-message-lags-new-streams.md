# A stream with much to send timed out while new ones got through

    Findings: new
    Status: open
    Test: verify/promises/router/record

When half of the network stops, a stream that has a long message waiting can time out although a few new streams between the same two ends get through. Its sender is told in time.

**How it showed.** Row R14, three times, in the plan `floodfills` on seed 9232, before [the cures for two other causes](bug-stream-misses-last-route.md). Neither cure applies: the peers had two leases, and had been found.
Two plans, with 28 routers, shared four cores.

- Twice, a message of 20 kB was accepted in the first 2 s of the load, when the routers were short of CPU and another such message took 12 s. It had not arrived when the floodfills were paused at 15 s. Short messages on new streams took under 1 s from 6 s on.
- Once, an open stream was given 200 bytes and then 150 kB just as the floodfills were killed. Nothing more of it arrived. Four new streams got through in the next 15 s.

**Cause.** Not traced. In the first, early timeouts may have spent the retry budget, which leaves a stream two datagrams every 5 s while a new one needs none. In the second, `PathConflicts` may have forbidden the route that new streams took, which promise 2 would require.

**Tried.** The second case did not show on 45 draws of whole routers in virtual time. So there is no unit test: the plan is the test, and it does not fail every time. The same seed kept every row when it had the four cores to itself.

**To try next.** Record each stream's routes and timeouts in that plan. If the budget is the cause, let a receipt on any stream to a peer end the waiting of the others.
