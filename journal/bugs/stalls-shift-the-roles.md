# In a small network, an uplink that stalled still drew new guards

    Findings: new
    Status: fixed
    Test: HiddenServerTest

**How it showed.** Found by the second reader of [the cure for stalled uplinks](stalled-uplink-draws-guards.md), on real processes. Among 24 relays, five routers each had eight stalls of 5 to 12 s, and each stall began with a message on a new stream.
All ended with 5 to 7 guards, and a sixth router without stalls kept 4. Each new guard may see the line come back. No message was lost.

**Cause.** In a small network the bounds of the roles follow which relays seem to work. When they move, a guard loses its role or another relay gains it, and a guard is drawn. Traces in virtual time showed five ways in which a stall was held against others:

1. Tunnels missed their echoes, and all their hops were blamed. Two such tunnels make a hop seem dead. This was the main cause.
2. A dial to a guard failed in the stall, so the guard seemed dead.
3. Floodfills were dropped from the table, since the guards' keepalives were taken to show that the line worked.
4. A floodfill's list of relays was forgotten when a call to it failed, and with it a relay that only one other list named.
5. Each guard got strikes for its silent tunnels, and when all had three, a reserve was drawn. This needs no small network.

**Fix.** An unlisted router blames no hop of a tunnel whose first link is stalled, or began to stall in the last 12 s. The guard still gets its strike if anybody has answered since, because it can make its link stall.
A dial that fails during a suspected outage is not held against the guard's role. A floodfill is dropped, or its list forgotten, only if somebody has answered since it was asked. (A listed router forgets a list if it has heard somebody.)

In virtual time, twelve servers in each of three networks (9, 14 and 24 relays) had eight stalls or outages each. They gained 15, 6 and 12 guards before. With the first four ways mended, 72 servers among 7 to 24 relays gained one guard, by the fifth. With that mended too, its network gained none.
On real processes, among 24 relays, three routers whose packets were dropped eight times for 5 to 12 s each kept their four guards.

Many stalls in quick succession [still draw guards](repeated-stalls-draw-guards.md).

**What went wrong.** To spare the hops only while the link was stalled left a third of the draws among 24 relays: the last echo is often missed just after the stall has ended.

**Cost.** If all guards of an unlisted router are dead, the roles make room for others one dial later, about 3 s. A relay that swallows traffic is not blamed for a tunnel whose first link has just stalled, so on a bad line it is found later.

**Attacked.** A second reader ran the stalls on real processes, with the cure and without it in one network of 24 relays. Three routers with it kept four guards, and three without it ended with 6, 7 and 6.
For promise 4, half of twenty relays were killed five times: twice the lower half, once the upper and twice at random. Unlisted servers that restarted at that moment were reached in 7 to 13 s with the cure, and in 8 to 13 s without.
One that ran on was reached in 6 to 18 s, against 6 to 15 s. The search of 150 seeds from 113000000 found nothing, with `--unlisted` or without. A guard that stalls its link on purpose was only reasoned about. No test was made weaker.
