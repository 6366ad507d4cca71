# A relay that has only two others cannot be reached

    Findings: new
    Status: open
    Test: FewRelaysTest

While only three relays are up, a destination on one of them cannot be reached, even if half of the network is up behind NAT. It recovers when a fourth returns.

This was part of [A9](bug-no-route-at-all.md). Unlike the rest it is not impossible: tunnels of two hops would keep promises 2 and 4 as they are worded. What is impossible is to allow them only here.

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

So the choice is between this bug and giving up "there is no short tunnel" ([promise 2](../docs/promises.md#2-no-relays-records-hold-both-the-senders-router-and-the-destination)) for every router of every network.
Whoever controls a source's line would then need two relays and not three to hold a whole path. An outage among three relays, which hide nobody, is the smaller harm, and it is explicit: `status` waits for `relays`, and the relay's own sends are refused with `not_ready`.

A router behind NAT has three relays, and does send. Its messages to such a destination fail with `timeout`. The fault search takes that for a collapse if it lasts over a minute, as in the second redrawn plan of seed 92320108.

**Tried.** No code was written, since the argument does not depend on how two hops are built. It needs a second reader.
