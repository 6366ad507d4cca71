# A second reading of slots, private sites and the cures for overload

2027-01-08. By a model that wrote none of it, of `39c36426` to `0b674385`. It was one short reading, with three small tests. No real process was run, and nothing under load.

## Found

| what | how | now |
| --- | --- | --- |
| [Stolen keys in a free slot raise no alarm, for any address](../bugs/thief-in-a-free-slot.md). The threat model promised one | shown | open; the threat model is corrected |
| [A made-up invitation hides a live address](../bugs/forged-invitation.md) | shown | open |
| An experiment's system property, `late`, chose a lane in `StreamSender` | shown | removed; `LayeringTest` forbids the kind |
| The guide said that importing an export revokes a reader. It does not if that machine invited the same name itself | read | the guide is corrected |
| A revocation does not end a stream that the site opened to the reader | read | in the threat model |
| Whoever makes a router treat its links as late also stops its destinations' second copies, which a peer can see | read | in the threat model |
| A slot is in doubt without another having been heard, if the sender's memory is full | read | in the protocol |
| An empty pool for transfers builds as if it had lost its tunnels. While relays are late, a stranger's upload can so take one of the three places for repairs | read | left |

## Looked for, and not found

- **A way into a private site.** The handshake admits a reader, and is checked again after the worker has run, so pings and byte streams are behind it too. `open`, `serve` and `[serve]` restrict a destination in the turn that opens it.
  Opening and revoking read the list on one thread, in order. A private name cannot be a mailbox. SAM cannot load named keys, and only SAM publishes aliases. A lost or damaged list admits nobody new.
- **An invitation that serves another visitor.** SOCKS has a destination for each site and login, and the socket one for each connection.
- **A forged PROXY header.** It is written before the visitor's bytes, of a keyed hash, a port and a checked name.
- **Data at two slots.** Only the winner's sender takes fragments, and the losers' sessions are forgotten. The slot is signed, and versions are compared within it.
- **Growth.** The rotations, the lookups' cache, the invitations, the floodfill's store and `Lateness` have limits. A parked stream is still reached by a revocation, and is woken by its own timer.

Not read: the counting of places in `stream.memory`, `CacheSubscriptions`, and sleeping routers' use of invitations.

## Were tests weakened?

The lists for [places](changed-tests-places.md), [slots](changed-tests-slots.md) and [surges](changed-tests-surges.md) agree with the diffs of the tests whose numbers changed. Those that only pass a new argument were not compared.

| change | verdict |
| --- | --- |
| Places | As strict, for the new design, but for `OutputQueueTest`. That assumes more of the socket, as the list says. If the assumption fails, the router hangs up, and answers nothing wrongly |
| Surges | As listed. `LoadTest`'s later streams still wait for room, which gives them longer than in `179b17f6` |
| A probe counts for the slot that it reached | Sound. Each restarted slot must still be reached |
| `BusyHiddenAddressTest` | The old control demanded a leak, and the old bound on published tunnels is kept. **But the claim is weaker:** a stranger can now make a hidden address keep six tunnels, not four. No assertion bounds the paths that it draws, which is what finds guards |
| `Timeline.excusesTarget` | Unchanged for one router, and it excuses only waits, never a promise. **With slots it is too wide.** Trouble at any slot excuses every stream that was open then, also those on a healthy slot, and for the rest of their lives. So the simulator's figures cannot show a dead slot harming the others' open streams. The history would have to name each stream's slot |
| `million`'s clients start later | **Not as strict.** It is the likelier start, but the workload was changed after a failure, and [the fault is still there](../bugs/first-clients-fill-their-guards.md), with no test. The figures hold only for a network that formed first |
| Above 10,000 routers, the others start later and more slowly | Made for the simulator's heap, but it is in the planner, which benchmarks share. Such a run says less than before about a sudden start |

Two changes are in no list. `WriteCombinerTest` only drew out a helper. `RouterLoopTest.aBacklogIsReadToItsEndBeforeAnyTimerRuns` keeps its assertion, but now fails if its thread stalls for 2 s among its few packets.
