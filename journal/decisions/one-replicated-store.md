# One replicated store

## The problem

A mailbox had one copy, and lost confirmed mail with its disk. A newsroom's hosts inferred loss, staleness and membership with 2,713 lines of rules:
lineages, handovers, checkpoints, forks, waivers. Every round of testing found new bugs in them, and seventeen bugs of stored mail were open.
Each rule was right for its bug. The cause was that a host trusted its disk at a start, so everything after had to work out whether it should have.

## The design

[The protocol](../../docs/protocol/store.md) has it. Three seats hold a grow-only set. Every start distrusts its disk. Two answers count only if each names
the other's run (the crash vectors of Michael et al.). Replacing a host is a restart with an empty disk and a new key. A design review with Spin models came first, and then a list of objections to it.

| option that lost in that review | why |
| --- | --- |
| Raft (MicroRaft, Ratis, jgroups-raft) | It trusts disks. A leader adds a round trip and elections, and can censor. Mail needs no total order |
| Viewstamped Replication's recovery | It never opens again after a shared power cut (`SERVING_DONOR` in the model) |
| TigerBeetle's recovery | Checksums find damage, not a valid old disk |
| Joint consensus, RAMBO | Two copies of the root key would need consensus on the next configuration |
| Three of four hosts | It masks a liar, and costs every newsroom a fourth machine |
| A mark for a clean stop | Snapshots contain it |

What each objection changed, and what shows that it is needed:

| flaw | cure | shown by |
| --- | --- | --- |
| Two starts have the same run | A nonce in each run | `SAME_RUN` |
| A clock goes back | Ask every donor twice, and start above the known runs | `ONE_ROUND` |
| A seating dated 2037 outranks its replacement | Seatings have numbers | |
| A receipt's view is read before a group commit | A response names only the runs that its host knew both before and after the work. At first the work was repeated if the views differed, which let a liar stop the others by beginning runs | `EARLY_VIEW` |
| Catching up never ends under load | Each range is compared once, and the log has the rest | |
| A liar lists junk for ever | Each donor may exceed the quota by a quarter | |
| A newcomer copies 50 GB before it serves | Chunks have their own stream, and a flag | |
| With one host down and one restarted nobody can write | Such hosts take writes, and the client says "on two disks" | `OPEN_WRITES` shows that it may say no more |
| A liar falsifies `unbroken_since` | The median | `seats-liar.pml` |

## Choices made while building

- **Versions instead of tombstones alone.** The highest version of an id stays, and a tombstone is the highest. Prekeys and fetch marks use the same rule.
- **Floors.** A mailbox at 100 records a second would keep 8.6 million tombstones a day. Tombstones that expire would let an older disk bring mail back, and one
  tombstone for many ids still grows. A floor is one record that erases a whole prefix of a box for ever.
- **The policy names records.** Ids cannot be the hash of the bytes, since stored letters have ids already, and carry a proof that is not hashed.
- **Range hashes are computed when asked**, with SHA-256 over an index. Stored XOR sums would be quicker, but whoever can write 256 records can make a sum cancel.
- **Group commit without a writer thread.** Whoever gets the disk's lock commits all that wait. No task waits while it holds a monitor, so the same code runs in virtual time.
- **The view has a file of its own**, overwritten in place. In the database a full disk would have kept a host from learning of another's restart, and so that one from catching up.
  Using a view that is not synced was the other way, and `VIEW_IN_MEMORY` shows that it loses records.
- **No founding by themselves.** Three empty hosts that agree could open at once, which would spare a command. But three wiped hosts look the same, and would answer that a mailbox is empty.
- **An abandoned upload loses its chunks, not its record.** Hosts would copy an erased record back from each other.
- **A damaged database that cannot be mended is closed.** The old host went on serving what was intact. With two others serving, that is not worth a second mode.
- **No `watch`.** Nothing reads while another writes yet. The review's `drop.pml` is not in the tree, since drops are not built.

## The models

| model | states | mutants that fail |
| --- | --- | --- |
| `seats.pml`: three starts of any kind on five machines | 9,540,241 | 13 of 13 |
| `seats-clocks.pml`: three starts, in any order of their clocks, on four | 6,096,218 | 2 of 2 |
| `seats-liar.pml`: five starts beside a liar | 278,272 | 2 of 2 |

With the second round, the check that a donor's view equals the host's is no longer needed within these bounds (`ANY_VIEW` holds in 13,962,706 states). The code keeps it.
Not modelled: chunks, expiry, floors, founding, the copying from former holders, and a twin together with a wrong clock. The search has all but expiry.

## What the searches found

| found | cure |
| --- | --- |
| A floor erased a record between its listing and its fetching, and a read that had neither counted as whole. Catching up had the same hole | A host that has listed what it no longer has is read again |
| One liar could make a new group look as if it had had a loss, since the others inherit `unbroken_since` from their donors | A run that the operator has founded inherits none. It can still do so by posing as a serving host before the founding, which the search counts apart |
| One liar and one silent host gave sources and desks a false warning of a loss | They take the earlier of two. They are told meanwhile that there may be more |
| A flipped bit in a count of chunks made a file look unfinished, and nobody was told | The count has a checksum |
| A source was told that every host had refused a tip, which a repeated offer then stored at a host that was catching up | A host that has refused a record is not offered it again within that write |
| Four warnings outlasted their causes | Each follows the present state |

One liar and one restart can still give a false warning. To the restarted host, a donor that lies about serving looks exactly like the second old disk of a real loss.
