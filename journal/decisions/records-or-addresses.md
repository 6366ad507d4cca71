# A floodfill keeps records or unlisted routers' addresses: begun, and not yet in use

## The problem

[Promise 2 is kept by each owner](address-or-key.md), which lists the floodfills that have its address and gives them no record. A lost disk loses the list, and [the checker](../bugs/checker-hid-pairs-and-denials.md) now finds such pairs in every kind of run. Readers do not know the list, so [a long one hides the record](../bugs/new-server-is-not-found.md).

## The design

It is that of a prototype by a model that tested b664abbb.

1. The highest third of the floodfills, by position, keep all records. Owners and readers take replicas from that one rule.
2. An unlisted router says so in its handshake. A floodfill that keeps records drops that dial, and gives a list of other peers to whoever asks.
3. One that changes sides first erases the other side.

## What the branch `unfinished-lookups` has

- That prototype, ported onto [lookups without verdicts](silence-proves-nothing.md). It deletes `AddressTraces`, `SavedTraces`, `FormerNeighbours`, `AddressSeparation` and `ReplicaOrder`.
- A search of all that a simulated router can reach (`HeapSearch`, `ChangeOfSidesTest`). It found the address in `Delays` after a change of sides. That is now erased, and so are `LinkTable.lastSilent`, the two tables of those who fetched a backup, and the link that a backup's timer held. The heap of a real process was not searched.

Core and the lab compile there, and `ChangeOfSidesTest` passes. No other test and no search was run on it, so the figures below are the prototype's.

## What is left

- **Load.** Only a third of the floodfills answer lookups, so the busiest has three times what it had, over the mean of all. The prototype measured 4.3 for 1.9.
- **Few replicas.** Twelve floodfills give a record four replicas, six give it two, and three give it one. Fewer liars can then hide it.
- **Sources and desks** ask for no list of other peers if their lowest card keeps records.
- The tests above, the protocol's text, the threat model and the vectors. `FORGET` and the saved traces are still read.

## Options for the first two, by arithmetic only

| option | what it gives | what stands against it |
| --- | --- | --- |
| The upper two thirds keep records | The busiest has 1.5 times what it had | A list of eight cards has under two that take a dial one time in five, where a third makes it one in 400 |
| All floodfills of a large network keep records, since none is a guard there | The load and the replicas of today | Every newcomer and every source must be referred, and a card would choose a source's first proxies |
| Promote only high subnets, until as many keep records as there are floodfills today | The load and the replicas of today. Whoever chooses subnets gains nothing, and whoever cannot has a third of them wasted | The bound is a third of the table, so it rises as high ones are promoted: eight keepers take 24 floodfills. In a small network it would have to follow the relays, on which routers disagree |

The third looks best for large networks. None was built.
