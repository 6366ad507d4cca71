# Promise 4 cannot be kept with under three relays, or with no live address

    Findings: A9, K33
    Status: no fix is possible
    Test: FewRelaysTest, ExplorerTest

A destination cannot be reached while fewer than three relays are up, even if half of the network is up behind NAT. Nor can one whose router is behind NAT, has lost its disk, and finds every bootstrap address dead. Both recover when relays or a bootstrap peer return.

These are A9's second and third cases; the first is [a mailbox's one copy](mailbox-one-copy.md). Neither has a fix, by the arguments below. [Exactly three relays](three-relays.md) is another matter, and has its own file.

**No live address.** No design reaches such a router. docs/promises.md has the proof, under "The one case that no design passes". `ExplorerTest` shows the miss, on `scenarios/isolated/30016872`.
A port mapping by PCP or UPnP would cure it behind many real NATs, but not behind all, and is a new feature.

**No relay.** If every router that is up is behind a NAT that admits no stranger, no packet passes between any two. That holds for any design.

**One or two relays.** Promise 2 needs two relays for a message: one that takes it from the sender's router, and another that is shown the lease. A sender that is itself one of two relays has only the other,
and with one relay every sender has at most that one. So either the message is not sent, or one relay has both. This holds for any design with leases in which routers that have not offered to relay do not.
Drafting those, over their own links or by hole punching, would put sources' machines on other people's paths, and a network in which they all decline would still be this case.

With so few, `status` waits for `relays`, and sends are refused with `not_ready`. The fault search recognises both cases from the plan alone.

**Rerun,** on real processes: twelve routers, four behind NAT, half killed, so that two relays were left. The restarted destination was reached after 121 s, when others had come back. In the plan `isolated` it took 81 s.

**Attacked.** A second reader agrees that no design reaches an isolated router, nor any router while no relay at all is up. With one or two relays they found only the way by routers behind NAT.

A third reader agrees too. Take four routers, of which two are up: whatever one sends to a destination on the other, that other holds both ends. So no design keeps both promises in every such network.
With two relays, ends that are both behind NAT could be joined through them, and promise 2 kept as worded. That is the short path of [three relays](three-relays.md), and stays open there.
The lab's rule against collapse now leaves out the messages for which the plan has under two relays up, besides the sender's router.
