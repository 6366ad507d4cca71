# A relay that has only two others cannot be reached

    Findings: new
    Status: open
    Test: FewRelaysTest

While only three relays are up, a destination on one of them cannot be reached, even if half of the network is up behind NAT. It recovers when a fourth returns.

This was part of [A9](bug-no-route-at-all.md). Unlike the rest it is not impossible: tunnels of two hops would keep promises 2 and 4 as they are worded. They could be forced on whoever may use them.

**Three hops cannot be had.** With the owner R and the relays A and B, a path of three must repeat one, or include R.

| path | what it is |
| --- | --- |
| A, B, A | The guard is the far end, against promise 2 |
| A, R, B | The far end takes the cells from the owner's router, and sees the lease: against promise 2 |
| R, A, B, or A, A, B, or A, B, B | Two hops, in which the far end sees the guard |

**Two hops can be forced on a router in any network.** Take a large network, and two runs. In one, all relays but R, A and B die. In the other they live, and someone drops the packets between them and these three.
That takes control of three lines, or of R's alone if A and B are the attacker's. R has the same disk and gets the same packets in both runs. Promise 4 makes it build two hops within 45 s in the first, so it does in the second.
No rule escapes this, since a rule can read nothing else:

| rule that was considered | why it fails |
| --- | --- |
| Only if the network has always been this small | The bug is a larger network that has lost relays, so it mends nothing. And a router with an empty disk has seen only what it was let see |
| Only if floodfills sign that the others are dead | The floodfills that are left are A and B |
| Only after a long wait | Promise 4 allows 45 s |
| Only if the operator asks for it | That cannot be forced, but it leaves the promise broken for everyone else, and is a new feature |

So the choice is between this bug and giving up "there is no short tunnel" ([promise 2](../docs/promises.md#2-no-relays-records-hold-both-the-senders-router-and-the-destination)) for every relay of every network.
Whoever controls its line would then need two other relays and not three to hold a whole path. Meanwhile the outage is explicit: `status` waits for `relays`, and the relay's own sends are refused with `not_ready`.

A router behind NAT has three relays, and does send. Its messages to such a destination fail with `timeout`. The fault search takes that for a collapse if it lasts over a minute, as in the second redrawn plan of seed 92320108.
Since a route exists that keeps promise 2, that plan is not counted apart, and the seed fails.

**Tried.** No code was written.

**Attacked.** A second reader does not agree that there is no fix. The first argument gave up three hops for sources too. But only a relay is short of a third, and a relay that has a destination has said with `--public-location` that it does not hide.
A rule for those alone cannot be forced on a source, a desk or a hidden host. It takes more than a shorter tunnel, which is why it was not built:

- Guards and far ends must be two sets, each with a member besides any owner, which takes four relays. With three, the guard must be chosen for each peer, and for each floodfill.
- A restarted relay has two samples of the time, and needs three. Its own clock would have to count.

With two relays, a path through both could join two routers behind NAT. That one could be forced on sources, and should not be built.

**Refused builds in that plan.** While four relays were up, owners counted about 590 refused builds a minute. Every path needed the one relay with a line of 1 Mbit/s, which was shedding load, so its tunnels were all due to be replaced,
and each pool tried again within 3 s. Of 1,547 refusals, 775 were acceptances that said "shedding": an owner that has a working tunnel closes such a one, and only the owner counts that as refused.
The other 772 were declined for a neighbour's quota, which a relay counts in `builds_refused_unread`. The tunnels in use were kept, and under 1% of messages failed meanwhile. So it is waste, at a bounded rate, and was left.
