# An attacker behind a router's own NAT can slow its link to a relay

    Findings: K26, K77, W26
    Status: open
    Test: HonestCellsTest, RequestFloodTest.norThoseOfAnEndpointWhoseAddressItShares

An attacker who shares an honest router's IP address, or has thousands of addresses in its /16, can slow a relay's link to that router to one frame a round trip.

**How it shows.** Found by the author of the cure for subnets, in virtual time. He asks the relay for frames and acknowledges none. A reserved burst of 40 cells for the honest router then takes 40 round trips. No cell is dropped. By reading, he can also have the link closed, if he exhausts the relay's memory for signals with links that each hold less than it does.

**Cause.** Memory is divided [by subnet and then by address](shared-subnet.md). Below that a relay has nothing to tell its neighbours apart by, since diallers are anonymous and links cost nothing.

**An argument that the ignored builds and the closing cannot be cured.**

1. A dialler is anonymous, and anyone at an address can open links from it. So whatever the honest router's link does up to some moment, the attacker's links can each do too, and the relay cannot tell which is which.
2. An answer takes memory until it is acknowledged, and the relay cannot know for a round trip whether it will be. A build that waits for its answer takes memory too.
3. So if the relay owed every link an answer to any number of builds, one address could fill its heap by acknowledging nothing. Each link must have a limit, which by 1 is the same for the honest one. It is 32 unanswered builds: more only moves it.
4. A signal that must be sent cannot wait or be dropped while its link lives. If they fill their memory within a round trip, some link must be closed, and by 1 the attacker can make the honest one no better a choice to keep than his own. That takes several subnets, since one may have only half.

**A second reader** agrees with 1, and that each link needs a limit. The rest holds for this protocol, and does not show that no fix is possible.

- A limit need not mean that builds are ignored. An honest neighbour could keep to it, by holding its 33rd build back or refusing that itself. Or the relay could leave the frame unacknowledged until it has room, which takes none of its memory.
- Step 4 assumes that the memory for signals is promised more than once. If each tunnel's few signals were reserved when it is accepted, a shortage would refuse new tunnels and close no link.

Neither was tried. Each would let the attacker delay or refuse the honest router's builds, which promise 5 allows.

**What could be cured: the speed of a tunnel that was accepted.** One frame a round trip is 10 cells a second at 100 ms. That covers the reservations of twenty ordinary tunnels, and not of one large one. These designs were worked through on paper, and none was built.

| design | why not |
| --- | --- |
| Divide the memory a third time, by link | Each link takes half of what is left, so a dozen spend it |
| Close the link that leaves frames unacknowledged | He opens another, and has refilled the memory within milliseconds |
| Let each tunnel put some frames on its link, from its own reservation | The frames outlive the tunnel. By building and closing, he fills the heap |
| The same, and count what a closed tunnel leaves as signals | He can leave it on any honest relay's link, and have that link closed |
| The same, and keep the reservation until they are acknowledged | As the last hop of his own tunnels he holds reservations at a relay, and none at the hops before it. No quota then keeps one address from filling every relay |

**Tried:** every link may hold a burst of 41 frames, and not one. Both of `HonestCellsTest`'s cases then pass. But that is 57 kB for each link, where the plan of memory has 5.4, and links cost nothing.
By that arithmetic strangers could fill a relay's heap, which is worse than slowing one neighbour. It was not kept.

**To try next.** The last design in the table, with what is left over also counted against a quota of the address that has not acknowledged it, so that builds toward it are refused. That lets him have the honest router's new tunnels refused, which he can do today by spending their common quota.

**At a floodfill** he can likewise [spend the share of an endpoint](flood-spends-endpoints-share.md) whose address he has. In the test none of its 50 stores is taken.

**The ignored builds are mended.** Step 3 assumed an answer for each build. Past 32, one `DECLINE` now stands for every build on that link that has no answer yet, which takes no more memory (`manyBuildsAtOnceAreDeclinedThoughTheirAddressHasNoMemory`).
The neighbour tells each owner, and closes any that the relay had accepted meanwhile. That is the cost. Leaving a build unacknowledged lost, since links acknowledge packets, and the cells beside it would wait too. The slow link and the closing remain.
