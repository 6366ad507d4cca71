# An unlisted router with an empty disk stayed away if its cards and the lowest third had died

    Findings: new
    Status: fixed
    Test: LowRelaysDieTest.andWithAnEmptyOne and itsCardsAndHoldersAreOverHalfOfTheRelays
    Found by: the author of the change that caused it, by arithmetic and then in the fault search

**How it showed.** It broke promise 4, and 4498513b did not. The search met it in 1 of 250 plans with few relays and `--unlisted` (seed 441428, `--redrawn 2`).

**Cause.** [Backups were kept from floodfills that may hold records](floodfill-links-address-and-record.md). Where every relay is a floodfill, that left the possible guards. They are a third of the relays, so they could all be in the half that dies, together with the cards.

**Fix.** The line between the two moved. An unlisted router [keeps its records at far ends](../decisions/address-or-key.md), so every other relay can be a holder again. If the far ends die, the highest holders are asked to forget the backup, and then get the record.

It had seemed that records need the upper two thirds, since routers disagree about the roles. But all of their views have the highest working floodfills as far ends, and a reader that asks those first and the others afterwards misses nobody.

**Counted** in virtual time. Twelve servers had three random cards each, among relays that are all floodfills. The share is that of all halves which hold every card and holder.

| relays | 9 | 10 | 12 | 14 | 20 |
| --- | --- | --- | --- | --- | --- |
| holders, at fe39cb7e | 3.0 | 3.9 | 4.0 | 4.8 | 7.6 |
| share of the halves, at fe39cb7e | 0.20% | 0.23% | 0.19% | 0.07% | 0.004% |
| holders, now | 4.1 | 4.9 | 5.9 | 7.5 | 10.3 |
| the fewest cards and holders of any server, now | 6 | 6 | 8 | 9 | 13 |
| share of the halves, now | 0 | 0 | 0 | 0 | 0 |

**What 4498513b did not cover either.** Holders are ten at most, so beyond about twenty relays a half can hold them all, one time in a thousand if the cards are dead. And half of all routers can be more than two thirds of the relays.
