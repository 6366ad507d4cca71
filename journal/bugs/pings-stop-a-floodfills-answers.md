# One address can stop a floodfill's answers with pings

    Findings: new
    Status: fixed
    Test: PingFloodTest

**How it shows.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. Eight relays had `--up-kbit 8000`, and one address sent each about 3 Mbit/s of pings, on 60 links.
18 of 60 lookups timed out, and 20 in a second run. All 60 messages were still delivered. With those links quiet, at five of the relays, no lookup failed. In the test, a floodfill answers none of 20 requests.

**Cause,** by reading. A pong is longer than its ping, and pongs have a limit only for each link. So one address can queue seconds of them. Subnets take turns on the uplink, and an honest answer would leave at once.
But `GatewayForwarder.send` drops an answer when all queues together take 200 ms, and `Floodfill.mayWork` refuses requests at 1 s. `Relay` refuses builds by the same measure, at 500 ms, though none was refused in these runs.

**What was first proposed.** No cure was built: it was found too late to test one against the overload tests, which rely on that measure. Pongs could be charged to their subnet in `AnswerBudget`.
The sounder cure is that `Uplink.queueDelayMillis` count each subnet's queue only up to its share.

**Fix.** Both were built, since each covers what the other leaves.

- A floodfill asks how long *this* answer would wait (`Links.turnDelayMillis`). The queue of the answer's own subnet counts in full, and every other subnet's up to 25 ms. That also cures a sibling
  with no pings in it: 2,000 requests a second, whose answers go to twenty routers at one address, held the queue at 200 ms, and honest answers were dropped.
- A subnet's pongs are limited to a sixteenth of the line, or 100 a second. Without that they still took all of a 4,000 kbit/s line (26,569 kbit in 6 s), and the relay's test for refusing builds, which must go on counting every queue, would see them.

**Options that lost.** The exact delay under round robin (one packet for each waiting subnet) lets answers to many gateways starve relayed cells, since each is a new flow and goes first; the old sum had bounded that.
Capping subnets in the relay's own test for refusing builds would stop it from refusing in a network of under twenty subnets.

**What is left.** Eight subnets together can still hold the queue at 200 ms. Whoever shares a router's subnet can spend its pongs.

**Wrong guess.** The sibling's test passed without the cure four times: one link's backlog is capped by its window, and then the honest request arrived a tick after the flood, when the queue had drained to 194 ms.
