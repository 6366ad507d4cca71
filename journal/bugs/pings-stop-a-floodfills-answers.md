# One address can stop a floodfill's answers with pings

    Findings: new
    Status: open
    Test: PingFloodTest

**How it shows.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. Eight relays had `--up-kbit 8000`, and one address sent each about 3 Mbit/s of pings, on 60 links.
18 of 60 lookups timed out, and 20 in a second run. All 60 messages were still delivered. With those links quiet, at five of the relays, no lookup failed. In the test, a floodfill answers none of 20 requests.

**Cause,** by reading. A pong is longer than its ping, and pongs have a limit only for each link. So one address can queue seconds of them. Subnets take turns on the uplink, and an honest answer would leave at once.
But `GatewayForwarder.send` drops an answer when all queues together take 200 ms, and `Floodfill.mayWork` refuses requests at 1 s. `Relay` refuses builds by the same measure, at 500 ms, though none was refused in these runs.

**To try next.** No cure was built: it was found too late to test one against the overload tests, which rely on that measure. Pongs could be charged to their subnet in `AnswerBudget`.
The sounder cure is that `Uplink.queueDelayMillis` count each subnet's queue only up to its share.
