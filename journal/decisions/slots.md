# One address on several routers

2027-01-08.

## The problem

An address was one thread on one machine: about 8,100 messages a second, and gone with that machine. A second router with the same keys raised the alarm, and the two outranked each other's records.

Promise 1 makes failing over hard. Routers that do not talk cannot know what another has handed over, so a message that has left for one may never be sent to another.
And a record stays fresh for 24 s after its router has died, so no record can say who is alive.

## The design

[The protocol](../../docs/protocol/slots.md) has the rules. Each router signs its own record, with its slot in a byte of the time field that was always zero. Floodfills keep one for each slot, answer with a random one, and name the others.
A sender asks with a session init that has no data, tries more slots each second, and gives the stream to the first that answers.

The test vectors of an address without slots did not change, and it draws no other random number.

## Options that lost

All were rejected on paper.

| option | why not |
| --- | --- |
| One record with everyone's leases, as with Onionbalance | It needs a manager that all talk to, and a prekey that all share. Then one session init opens a stream on each |
| Last writer wins, as with I2P's multihoming | Only one router is found at a time, and promise 3 needs one writer (`TWO_WRITERS` in `slots-freshness.pml`) |
| A blinded key for each slot | Floodfills could not count the slots. But without a configured count a reader looks up eight keys, and an absent one costs all eight of its replicas |
| The count of slots in the record | It has to be configured alike everywhere, and changed everywhere when a machine is added |
| Two session inits at once for every stream | It doubles the cost of a first contact for a healthy site, to save 1 s for the first few streams of each sender after a death |
| Data at once to a slot that was heard a moment ago | A stream that is opened in the first second after the death then fails as `unknown` |
| Data at once if floodfills name no other slot | It saves the round trip for a named slot that is alone. But a sender whose cache is from before the second slot came back would lose its streams, and a rolling restart is just that case. So the record says whether the operator has named a slot |
| A standing session to each slot, whose heartbeat vouches for new streams | Most visitors open a few streams, and would pay for more handshakes, not fewer |

## What the review's sketch had missed

- **Windows, the send queue, the retry budget and admission were kept by address.** Streams that are stuck on a dead slot would have used them up for the live ones. Each slot now has its own.
- **One sender has one cache.** A burst of its streams would all have used the one record that its first lookup found. They take the slots in turn instead, and look up those that they lack.
- **A cache node that holds one slot's record asks for no other.** Forwarding every lookup of a missing slot would send a dead slot's whole crowd to the eight replicas. So a replica pushes all slots or none.
