# A message timed out although three later ones got through

    Findings: new
    Status: fixed
    Test: SpareLeasesTest, SharedLookupTest

**How it showed.** Row R14, once, in the plan `floodfills`, on seed 7106 at 15a2d0e4. Eight of 16 routers, and all the floodfills, were cut off from 180 s to 245 s.
A stream's first message was accepted at 194 s, never arrived, and failed at 246 s. New streams between the same two at 196, 197 and 198 s were confirmed in 0.3 s each.

**Cause.** The record shows that the receiver had published ten leases, and could publish no others during the cut. A stream draws three of a large set, and threw the rest away. Only another lookup gave it others, and no floodfill could answer one.
So a stream that drew three dead gateways tried those for 52 s, while streams that drew a live one got through. The record does not hold the draw itself, so this is the mechanism that fits it, and not a trace of that stream.

**Fix.** `RouteSelector` keeps the rest of the set until a route works. It takes one more lease after each timeout, and, once a lookup has gone unanswered, whenever none in use may be tried. It still asks for a lookup as soon as it did.
Once a route has worked the peer sends its own leases, so the spares are dropped.

**The test.** Twenty streams each look up a peer with ten leases, of which nine are dead, and then every lookup fails. Most timed out. Now all are delivered, whether the dead gateways are silent or reported.

**A sibling.** The same plan on seed 9232, with neither cure, broke R14 five times. In two, a cut had left a dozen streams waiting for one peer's lease set, and their lookups had spent the retry budget.
They got through one by one over 6 s, as each one's pause of 10 s ended, although the first had put the lease set in the cache. Two were still waiting when the floodfills died. A lookup that the cache will answer now needs no budget,
so they all follow within 3 s. [The other three](long-message-lags-new-streams.md) had other causes.

**Cost.** Up to 13 leases in a stream's memory until it is answered, which its weight counts. While floodfills are silent, a stream to a busy address that has gone can send a try to each of its leases, where it repeated three.
Silent gateways still cost a timeout each, of up to 5 s, so one message has time for about a dozen.

**Wrong guesses.**
- That the two ends could talk for only 4 s more, and so the rule asked too much. What ended at 199 s was probably the cached lease set, which only new streams need. The rule is unchanged.
- That the first case came from a retry budget that was spent on unreachable peers. The same cut on whole routers, in virtual time, lost no such message on 114 draws; their receivers were idle, and so had few leases.
- The first cure put each spare last. Old strikes lapse after 20 s, so a stream went back to dead leases before it had tried the tenth.

**Rerun.** The tests of streams, 150 seeds of the fault search with the first cure, and 70 more and 9 calm ones with both. On real processes, `floodfills` on seed 9232 kept every row with the first cure;
that shows little, since it had the cores to itself and does not fail every time. Seed 7106 was not rerun, and the second cure was not run on real processes.

**Attacked.** A second reader sent a crowd to a dead address with 16 leases. NACKs drove each stream through every spare, and each lookup refilled them: 668 datagrams for one short message, where it had been 431.
NACKs now take a spare only once floodfills are silent, and `SpareLeasesTest` has the case. Spares are weighed, an expired one is never chosen, and none answers a lookup, so memory and promise 3 hold.
The cure missed [a stream that has already been answered](long-message-lags-new-streams.md).
