# A relay that has only two others cannot be reached

    Findings: K33
    Status: open
    Test: FewRelaysTest, RelayRolesTest

While only three relays are up, a destination on one of them cannot be reached, even if half of the network is up behind NAT. It recovers when a fourth returns.

This was part of [A9](no-route-at-all.md). Unlike the rest it is not impossible: tunnels of two hops would keep promises 2 and 4 as they are worded. They could be forced on whoever may use them.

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

So the choice is between this bug and giving up "there is no short tunnel" ([promise 2](../../docs/promises.md#2-no-relays-records-hold-both-the-senders-router-and-the-destination)) for every relay of every network.
Whoever controls its line would then need two other relays and not three to hold a whole path. Meanwhile the outage is explicit: `status` waits for `relays`, and the relay's own sends are refused with `not_ready`.

A router behind NAT has three relays, and does send. Its messages to such a destination fail with `timeout`. The fault search takes that for a collapse if it lasts over a minute, as in the second redrawn plan of seed 92320108.
Since a route exists that keeps promise 2, that plan is not counted apart, and the seed fails.
So does the first redrawn plan of seed 2995. From 506 s its relays are routers 6, 7 and 11, which hold the busiest destinations. Others start later with no NAT, but with empty bootstrap lists, since all floodfills had died.

**Attacked.** A second reader does not agree that there is no fix. The first argument gave up three hops for sources too. But only a relay is short of a third, and a relay that has a destination has said with `--public-location` that it does not hide.
A rule for those alone cannot be forced on a source, a desk or a hidden host. It takes more than a shorter tunnel:

- Guards and far ends must be two sets, each with a member besides any owner, which takes four relays. With three, the guard must be chosen for each peer, and for each floodfill.
- A restarted relay has two samples of the time, and needs three. Its own clock would have to count.

## A cure that was built, and undone

e73beeaf let a relay that knew only two others build a shorter tunnel, and take its own clock if both confirmed it. With the three in the order of their positions, G, M and F, all tunnels ended at F, so the guard did not depend on the peer.

| owner | path | F takes the cells from |
| --- | --- | --- |
| a router that is no relay, as ever | G, M, F | M |
| G | M, M, F | M |
| M | G, G, F | G |
| F | G, M, F, or M, G, F | either, but it is the owner |

It worked, in the simulator and on real processes, and no guard was shown a lease. A tester who attacked it on real processes found two faults:

- **One relay could name the sender.** Only M's tunnels reached F from G, and the order of the three is public. So F alone, with no timing, knew that it was M who sent to a lease or asked for a blinded key.
  Three relays and an unlisted router each sent 300 kB, twice, and the bytes between each two addresses were counted. Of the three senders other than F, only M's came to it from G.
- **Silence forced it.** Among eight live relays, one was let hear only two others. When it was next tried, 20 s later, it sent over such a tunnel, and so it did after a restart.
  By reading, two hostile bootstrap peers could do the same, and would then hold every path, where it had taken three subnets.

Only relays with `--public-location` were exposed. But that option gives away where a router's addresses are to those who know them, and does not waive promise 2, which outranks promise 4. So the cure was undone.
With it went a rule that asked two peers again whose tables differed, since a router with only two peers builds nothing anyway. Run again, the restarted relay built no tunnel, and waited for `relays`.

**What was kept** is a sibling that the cure's author found by reading. Among three, a far end with a slow line made M a far end too, so that other routers had no middle hop (`RelayRolesTest`).

**Attacked.** Another tester compared the code with that before e73beeaf, and found nothing left of the short tunnels or the own clock. The lab's `Connectivity` and its test are as they were, and `FewRelaysTest` has only gained.
On real processes, a relay that was let hear two of seven others, and was restarted, had no tunnel after 81 s and waited for `relays`.

**To try.** If routers that are no relays took G and M in either order, F could name nobody while any of those is up. The short tunnel could still be forced. The cure also did nothing while a fourth relay was listed
that forwarded nothing, or for a relay whose own clock was wrong.

## An argument that no route keeps both promises

[A second reader does not accept it.](#the-second-readers-verdict) It needs one network in which promise 4 applies and cannot be kept.

Take six routers. Three are up: the relays S, X and R. The destination is on R, and the sender is on S. Half of the network is up, so promise 4 demands delivery. The argument uses two rulings that this file has already made:

1. A relay breaks promise 2 if it takes a message directly from the sender's router, and is shown its destination. That is the row A, R, B of the first table.
2. It also breaks it if it is shown the destination, and can name the sender from its own records and public rules, with no timing and no accomplice. That is why e73beeaf was undone.

R is a relay, and knows the destination, which is its own. Whatever the path, its length or its layers, the message's last link ends at R, and begins at S or at X, since nobody else is up.

- If it ever begins at S, R takes the message from the sender's router. That breaks the first ruling.
- If it never does, then by symmetry a message from X never comes over X's link either. R knows the rules, and which three are up. So the neighbour that did *not* bring the message sent it. That breaks the second.

Every choice of route is one of the two. So if both rulings stand, no route keeps both promises in this network. A reader should check three ways out:

| way out | what it gives up |
| --- | --- |
| Draw the last link at random, as by S, X, R or S, X, S, R | The first ruling. R then learns nothing but that it was one of the two, which it knows anyway. But half of the time its records hold the sender's address beside the destination |
| Both neighbours always send to R, one with the message and one with cover | The first ruling again, and it is no longer a route: it costs constant traffic |
| Say that R cannot rule out an unlisted sender | R can, if it is a hop of every path that an unlisted router could build, as it is among three relays: it sees that no other router has a tunnel |

**What this does not show.** If unlisted routers are up and in use, R cannot name a sender by elimination, and "To try" above might keep both rulings. It could still be forced by silence, and no relay can be sure that those routers
are not the attacker's, or will stay. The argument also leaves the next section as it is.

### The second reader's verdict

The bug stays open. The two cases do cover every route, but the second rests on "R knows which three are up", and R cannot know that.

Let a relay send by S, X, R, and let a router U that is no relay send by U, S, X, R or U, X, S, R, drawn at random. Take two runs. In one, S sends. In the other U is up, and sends through S and X.
R gets the same packets in both, so it can name S in neither. The table's third row denies this because R would see U's other tunnels. But it sees only that they come from S or X, who have tunnels of their own, and a design may make them alike.
R can name S only if it learns from outside that nobody else is up. Where there are just two possible senders, no anonymity is to be had from a route, and that is not "from its own records and public rules".

The second ruling is also stricter than [the promise's stated meaning](../../docs/promises.md#2-no-relays-records-hold-both-the-senders-router-and-the-destination), which S, X, R keeps if X is shown no lease.
So what is shown is that no route hides S from an R that knows all who are up. It is not shown that promises 2 and 4 conflict.
The design above is "To try" again. It was not built, it gives up the fixed far end, and silence could force it. Those are reasons to refuse it, and no proof.

## Two relays, and both ends unlisted

The path A, A, B would join them, and keep promise 2 as it is worded. So this too is open, and not impossible. The redrawn plan of seed 95200192 meets it.
But an unlisted router cannot tell two live relays from a large network of which it is let see two, so the rule would apply to every source, desk and hidden host. Then none of these would be true any more:

| the documents say | with that path |
| --- | --- |
| Nothing that chooses a router's hops rests on the word of one subnet | Each relay has only the other as a witness |
| A guard learns the next hop, and a far end does not learn the guard | Each learns the other. Whoever knows an address reads its gateway, which then names the guard without any attack |
| Hostile relays at both ends must still match the timing | Their records name the same tunnel |

A second reader agrees that it should not be built: the trial above shows how quickly silence brings such a state about. They do not agree that no fix is possible, since the argument rests on the threat model and not on a promise.

## The plan of seed 92320108

While four relays were up, owners counted about 590 refused builds a minute. Every path needed the one relay with a line of 1 Mbit/s, which was shedding load, so its tunnels were all due to be replaced,
and each pool tried again within 3 s. Of 1,547 refusals, 775 were acceptances that said "shedding": an owner that has a working tunnel closes such a one, and only the owner counts that as refused.
The other 772 were declined for a neighbour's quota, which a relay counts in `builds_refused_unread`. The tunnels in use were kept, and under 1% of messages failed meanwhile. So it is waste, at a bounded rate, and was left.

## Three subnets, however many relays

A path has one hop in each of three subnets, so a relay in one of them has only two others, and every tunnel crosses all three.
Seed 1 of `one-hosting-range` with 60 routers, a quarter of them floodfills, has 34 servers in one subnet, three homes in the second and one in the third. That one is on every path, and has room for 808 tunnels where 225 addresses need 900.
501 of 3,188 messages failed there, and the lone relay's own addresses never became ready.

## Under the rule that every tunnel has three hops

This is for a second reader. Every way out above gives up "no short tunnel, ever", which [promise 2](../../docs/promises.md#2-no-relays-records-hold-both-the-senders-router-and-the-destination) states as the reason why it holds.
If that rule is taken as fixed, the first table is a whole proof: three different relays, none of them the owner, cannot be drawn from two. The router then says `relays` and `not_ready`, which is true. So what is open is only whether that rule may give way, and the trial above says no.
