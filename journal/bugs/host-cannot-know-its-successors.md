# Hosts that know none of the present hosts are believed until one of those reaches them

    Findings: K12
    Status: no fix is possible
    Test: PublicationTest

If all of a newsroom's hosts were dropped with `--abandon`, or all go back to disks from before they were replaced, and they then run, they answer sources who have the old invitation. Until a new host has called them, which takes a minute or two if both are up,
such a source can seal a tip to a journalist who was removed since, and misses newer replies. The tip is not lost, but desks get it only after that call.

**How it showed.** It is what the cure for [hosts that were never told](removed-hosts-never-told.md) leaves. `untilThenNoTipIsSealedToSomeoneWhoWasRemovedSince` shows it.
Two parts of it have been mended: [an only host](only-host-believed.md), and [the loss of those tips](removed-host-keeps-its-mail.md).

**Why no fix is possible.** Roster R names hosts 1 and 2, and Ben. A source has R's invitation.

- In world A, R is the newest roster. The administrator and the desks are offline.
- In world B, hosts 1 and 2 are cut off from the administrator, who signs R' with hosts 3 and 4 and without Ben. No packet of the administrator, a desk or a new host reaches hosts 1 and 2, or the source.

The source and both old hosts get the same packets in both worlds, so they do the same until R expires. In A the tip must be sealed under R, or no newsroom works while its root key is offline. So it is in B too.

**What was weighed,** and where each meets that argument:

| idea | why it fails |
| --- | --- |
| The old hosts must consent before R' takes effect | A plain `publish` requires that. Requiring it of `--abandon` leaves world B as it is, with Ben still reading, and adds that a newsroom whose hosts are really gone stays closed until R expires. Consent that was given is also forgotten with a restored disk |
| A forwarding record on the old hosts | It is what they are sent every minute. In B it has not arrived |
| A forwarding record with the floodfills | In A there is none, so its absence must count as "R is the newest". In B the new hosts may be down, and then nobody renews it. It helps only while they are up, and then their call comes within a minute anyway |
| `publish` must vouch whenever all hosts have restarted, as for an only host | In B they need not restart. It would close every newsroom after a shared power cut, against T17 |
| A shorter life for R | It bounds the exposure, and `renew --days` offers it. To end it, R would have to be signed for each tip |

**The second reader agrees.** The argument needs only that a source can write while the root key is offline. Whatever else could tell the two worlds apart must reach the source or the old hosts, and in B nothing does. These were tried too:

- *A short lease, renewed by a key that is online.* If the hosts hold that key, they renew it in B too. If a desk or the administrator does, nobody can write in A, and Ben's desk would renew it in B.
- *Letting R' take effect only when R has expired.* That changes what `publish` claims, and not to whom the tip is sealed.
- *Waiting 90 s after all hosts have restarted,* as an only host does. It would cover the commonest case, in which the new hosts are up and their call is on its way. It fails whenever they are down or the old hosts were only cut off, and closes every newsroom for that long after a shared power cut.

An only host is treated otherwise because there one restored disk is enough, and vouching ends that case. Here every host must be out of date at once, and vouching would not end it.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md) the proof stands, and the case is narrower. A replacement serves only once both other seats know of it, so this takes two hosts that were replaced with `--lost` and then come back, or two disks from before a replacement. Their successors call them every minute, and copy what they have confirmed.

**Leases were weighed again, and not built.** Hosts that renew each other's are no help, as above. The wait of 90 s would cover only returning hosts whose successors are up. It would have to be the source's, after any fresh break, since a host that waited would miss promise 4.
[Routers that merely restart together](restart-beside-a-dead-host.md) no longer make a break, so it would now cost that wait only after a shared power cut. It has not been tried.

**Read again, by a model that wrote none of it.** The proof holds: in world B no packet with the news reaches the source or the old hosts. It does not cover successors that are up, where the wait would end the case. That remains a choice, between a minute or two of exposure after two lost hosts return, and 90 s for each source after each shared power cut.
