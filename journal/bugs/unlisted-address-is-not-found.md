# An unlisted router's address could be called offline while it was online

    Findings: new
    Status: fixed
    Test: UnlistedOutageTest, and the lab's check `absence`

**How it showed.** `sim scenarios/outage.json --routers 40 --seed 9103 --set network.lines.2.role=unlisted --crypto stand-in` failed 2 of 25,886 messages with `not_found`, a second after a fifth of the routers' lines had narrowed.
Their target was online and published.

## The trace

Both routers had the same table of 18 floodfills. Here they are by their numbers, nearest the key first, at 192 s:

| | |
| --- | --- |
| the table | 0, 1, 16, 31, 28, 7, 5, 2, 18, 21, 3, 29, 30, 19, 4, 8, 17, 33 |
| the owner stored at | 0, 4, 8, 33 |
| the reader's eight | 0, 16, 28, 1, 7, 5, 2, 18 |
| denied | 16, 28, 1, 7, 5, 18 |
| asked twice, and silent | 0, 2 |

The owner had placed the roles so that only four floodfills were far ends, and left the other 14 free to hold backups. The reader had the usual bounds. So they shared one replica, and that was slow.
**This was no passing state.** The owner had kept that view since its restart 80 s before, and kept it afterwards. With another key they would have shared none, and then neither could ever have found the other's record by a quorum of eight.

The quorum rested on both starting with "the three nearest that cannot be guards". But each router works that out from its own list of relays, and from which of them seem dead to it. Since `bb31d4ed` a difference there removes two thirds of the table, and not just a few guards.

## The cure

Views differ in where the bound is, but all skip only floodfills *below* it. So the highest floodfills are usable in every view, and which those are follows from the table alone.
Owners and readers now start with three of them, the *common replicas*, and `not_found` needs denials from two of the three besides the quorum. Without those a lookup goes on, and ends as a timeout. Aliases had a rule of their own for this, and now use the same one.

`ReplicaOrderTest` tries every pair of bounds. In no pair do the floodfills that lack the record make a proof, and in each the reader asks one that has it.

| option | why not |
| --- | --- |
| A timeout whenever a replica of a small table is silent | It mends this lookup, but not one in which all eight lack the record. One dead floodfill would also end all quick answers |
| The reader asks enough floodfills for every bound that an owner could have | An unlisted reader may not ask those that it leaves as holders, so it could never prove anything, nor find a record that is only there |
| Always the three highest | With 63 floodfills they would have eight times the mean load. So from 24 on the choice widens, to a third of the table less four |
| Never let the top third be holders | It changes the roles, on which promise 4 rests |

**Wrong guesses.** One was that the denials came from floodfills which the reader knew as holders. A rule for that made the seed pass, but only by moving its draws. Another was that the owner had skipped floodfills because they had its address. It had skipped them by role.

## The judge

No check looked at `not_found`. The check `absence` now judges every lookup that ends so, in every run of the lab.

Its first version took an address for published from its first publication on, and failed 3 of 60 seeds of `--explore --unlisted` (930010, 930034 and 930048). In each, the relays' lines had narrowed so far that the owner had no tunnel, or no renewal acknowledged, for about a minute.
To a reader that is the same as an owner whose line is down. So the history now has the acknowledgements, and an address counts as published for 30 s after one.

It also failed `regressions/9485.json`, with 25 lookups. Their readers were on the small side of a partition, whose floodfills had restarted during it, and so no longer knew that they were a minority. That is [a known limit](not-found-in-a-partition.md), and the check leaves out readers that were cut off.

## What the argument does not cover

- An owner that gets no renewal through for a minute [is called offline](unrenewed-address-is-not-found.md), as above.
- An owner also skips floodfills that [have its IP address](floodfill-links-address-and-record.md), and those follow no bound. In a small table it has them forget it within seconds. In one of just over 64 subnets, twenty cards can be six of a key's eight nearest, for about one key in a hundred in the minute after a first start. The other two must then be silent too. The search has not shown either.
- From 24 subnets on, a view could have so few far ends that it skips two common replicas. The quorum of six and the three nearest far ends then decide, as before.

The rule on common replicas and `ReplicaOrderTest` have since been [replaced](../decisions/silence-proves-nothing.md): `not_found` takes all replicas but one.
