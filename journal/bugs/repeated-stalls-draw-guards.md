# An uplink that stalls again and again still draws new guards

    Findings: new
    Status: fixed
    Test: HiddenServerTest

Each new guard sees an unlisted router's address, and may see its line come back. [An earlier cure](stalls-shift-the-roles.md) was thought to have ended this.

**How it showed.** Found by the developer of [the cure for quiet streams](quiet-stream-after-an-outage.md), in virtual time, when a first attempt failed `norDoStallsInQuickSuccessionBringInAReserve`.
There an unlisted router among 24 relays has 30 stalls of 9 s, with 4 s between them. That test failed on 18 of the seeds 0 to 29: the router ended with five guards on 13, six on 3 and seven on 2, where it had four.
Seed 0, which `./check` uses, was among those that passed. With the first attempt, 20 of the 30 failed.

**One cause.** In that test every draw replaced a guard that had been marked down in a stall. `OutageCheck` noticed that an outage had ended only when a guard was next wanted, which could be as the next stall began. Its probes were then lost, and the second of grace ran out.

**A partial fix.** While an outage is suspected, it looks for its end twice a second. `norAtAnyOfSeveralServers` gives the same stalls to eight servers in turn, and failed before. Of 20 such servers, none now gains a guard in virtual time.

**Cost.** A timer while the line is down. Guards are probed sooner after it returns, as they already were when a tunnel was wanted.

**What failed.** A reserve and a shift of the roles were the first guesses, and were wrong. To await a new dial to each guard, and suspect the line again if that failed, also cured it. But a router whose guards had all died might then never have drawn another. Neither half of that helped alone.

**Attacked.** A second reader ran unlisted routers with the fix and without it side by side, on real processes among 24 relays. **The fix made no difference that could be measured there.** Each router had 11 to 19 stalls, nearly all of 9 s with 4 s between them.

| routers that gained a guard | with the fix | without |
| --- | --- | --- |
| packets held back until the stall ends | 8 of 10 (10 guards) | 5 of 10 (8 guards) |
| packets dropped | 0 of 5 | 2 of 5 (2 guards) |
| no stalls | 0 of 2 | 0 of 2 |

These numbers are too small to exclude a slight harm or gain. In one more run the machine was overloaded, and 18 routers of each kind gained 89 guards with the fix and 109 without.
In virtual time, 20 servers whose packets were held back gained none against 13. But 40 that were cut off for 9 s in every 13 gained 10 against 11, and 1,540 outages at least 12 s apart drew 4 against 1. About as many packets were sent.

Promise 4 held on real processes. Half of twenty relays were killed five times, and servers were reached in 5 to 17 s, with the fix or without. Servers that lost all four guards, also at a restart or in an outage, were reached within 12 s. Sources and desks were not tried. No test was made weaker.

**Why it stayed open.** Traces in virtual time showed three ways that remained:

1. The line goes again before the guards have answered. They are down already, so no new outage is suspected. `norDoesALineThatComesBackOnlyForMoments` cuts the line in this way.
2. One guard has not answered when the second of grace ends. Probably its probe waits on a dial that began in the stall.
3. The roles shift, and a guard that is up loses its place.

**Fix.** All three had one cause: a single answer, after a silence, was taken as proof that the line had worked all along.

- An outage now ends only when somebody has kept answering for 2.5 s, which is as long as a dial takes to fail. Meanwhile the router dials its guards again every 0.5 s, which cures the second way, and pings
  whoever answered last. That ping is what the earlier attempt lacked: a router whose guards have all died gets its evidence without showing its address to anybody new. A silence of 2 s starts the count again, which cures the first way.
- The third way showed on seed 3 of `norDoStallsAndOutagesAmongNineRelays` once the first two were mended, although that seed had passed before. The guess was a relay banned as dead, and the trace had none.
  A call to a floodfill had been made in the stall and failed just after it, and "somebody has answered since it was asked" was true, so the floodfill's list was forgotten and the roles moved. A call now shows nothing of its target if the line came back while it was open (`Links.hasLineHeldSince`).
- The longer suspicion then failed `SafeRouteTest`: after a partition took all of a desk's guards, nothing blamed them, so they were drawn as middle hops, six builds failed, and the desk drew a guard above the midpoint.
  Guards that are still down when the outage is over now count as unreachable.

**Option that lost.** To draw no guard for 10 s after any outage needs no ping, but adds 9 s to promise 4 where this adds 1.5 s, and only if a guard must be drawn.

**Checked** in virtual time only: `HiddenServerTest` on seeds 0 to 7 before that last change, and on seed 0 after it, where no test of stalls or outages fails. `soTheyDoIfItsListNamesMostRelays` fails on seed 1 with or without the cure. The runs on real processes above were not repeated.
