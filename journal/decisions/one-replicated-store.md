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
| `overdue.pml`: [a record past its date](../bugs/old-disk-revives-an-expired-tip.md), with any number of starts | 3,480 | 4 of 4 |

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

## The store's search

20,000 seeds from 400,001 ran at "Erase a newcomer's deleted thread through colleagues' desks", and 6,000 from 300,001 just before the rules for overdue records. None failed. The store has changed a little since. 7,000 ran on earlier versions of it: 28 failed, each on a warning that outlasted its cause.
A seed takes a quarter of a core-second, most of it in SQLite.

Ten faults were planted, one at a time, and the seeds run from 1:

| planted fault | first seed that fails | rule |
| --- | --- | --- |
| One serving host confirms | 11 | `WARNED` |
| Hosts that are catching up confirm | 2 | `CONVERGES` |
| A used disk is trusted at the start | 3 | `QUORUM` |
| One donor is enough | 43 | `QUORUM` |
| An empty disk is a donor | 77 | `QUORUM` |
| Only a serving host is a donor | 2 | `REOPENS` |
| `unbroken_since` never moves | 77 | `WARNED` |
| No range ever differs | 1 | `QUORUM` |
| Deleted rows are not overwritten | 1 | `ERASED` |
| Two answers need not name each other's runs | **none of 1,021** | |

The last takes a replaced host that hears nothing, beside one that has missed a write. One written story now catches it. The drawn ones should learn to.

## What it costs: how often a source can write, and a desk can read

Simulated. Seeds 1 to 400 of `lab newsroom`, without those that have a hostile host, at 179b17f6 and on the store. They draw the same steps, though a host that was removed is now replaced.
Each tip and each check that began between the set-up and the end of the faults is counted by what its person was told. These stories have up to three faults at once, so the shares are not those of real use.

| | three hosts (151 stories), old | new | two hosts (167), old | new |
| --- | --- | --- | --- | --- |
| tips | 848 | 846 | 936 | 935 |
| confirmed | 82% | 73% | 59% | 58% |
| sent, not confirmed | 7% | 5% | 24% | 3% |
| **not sent** | **12%** | **23%** | **17%** | **39%** |
| checks | 1,102 | 1,119 | 1,241 | 1,253 |
| whole | 54% | 50% | 57% | 57% |
| "there may be more" | 30% | 25% | 21% | 3% |
| **failed** | **16%** | **25%** | **21%** | **41%** |

So a source fails about twice as often. The causes were not counted apart. By reading, they are that one host's answer is no longer believed, and that two empty disks close a newsroom until a person acts,
which these stories' administrator seldom does before the end. The old default was two hosts, and the new is three: between those, tips that are confirmed go from 59% to 73%, and those not sent from 17% to 23%.

**Since then** a source may [write to one host](writing-to-one-host.md), which has the causes and the present comparison. It counts somewhat differently, for all three versions.

## Speed

**5,000 messages a second on three real hosts has not been shown.** One run of three hosts and sixteen writers in one process, without routers, on three cores of a machine whose load was 120, and whose disk took 5 ms to sync:

| each write | confirmed a second |
| --- | --- |
| 50 records of 1 kB | 968 and 1,636 records |
| one record of 50 kB | 60 records, or 3 MB |
| one record of 1 kB | 77 records |

Those figures say little but that batching matters. By reading, a commit takes several syncs: the rollback journal's, the file's, the scrubber's, and one more if it deletes. Measure on a quiet machine before changing that.
