# A floodfill's records linked an unlisted router's IP address to its destination

    Findings: new
    Status: open
    Test: FloodfillRecordsTest (one is expected to fail), scenarios/regressions/holders-among-replicas.json
    Found by: a model that saw both in floodfills' memory at 4498513b, and another that looked for the link

A router now sends no key to a floodfill that it knows to have its address. It stays open for [cases that the simulator still finds](#what-the-simulator-still-finds), and for [a router that must dial a floodfill which still keeps its last record](#what-is-left).

## The experiment

No field joins the two. Requests come from endpoints, under keys of their own, and a link carries no identity. But they begin and end together. The linker reads only `relay_records` of one honest floodfill, and knows no address.

- **A stop.** It reads the records once, 40 s after an unlisted server has died. It pairs a backup whose link is gone with a lease record that is no longer renewed.
- **A start.** It reads them before a server's first start, and 2 s after that is ready. It pairs the new link with the new blinded key.

It ran in virtual time, with 9, 14, 20 and 40 relays that promote themselves as usual, three networks of each size, and six servers in each. They had four floodfills as cards, and started and stopped one at a time.

| of 72 | before | after |
| --- | --- | --- |
| stops that some floodfill linked | 64 | 0 |
| wrong guesses at a stop | 0 | 0 |
| first starts that a floodfill linked which was no card | 67 | 0 |
| first starts that a card linked | 72 | 72 |

So whoever seized a floodfill had the IP address beside that day's blinded key, and could test any address against it. Routers that stop within the same half minute would hide among each other, but in a small network that is rare.

## Causes and cures

The column "after" is that of the first cure, which had a rule for each role: no holder in a replica's subnet, `WITHDRAW` for a holder whose role had changed, and no record for a first hop. It missed two cases in 7 of 38 seeds of `--explore --ranges`, then a third in `BurstsTest`, and all cards.
It also [broke promise 4](empty-disk-and-dead-holders.md). [One rule](../decisions/address-or-key.md) has replaced it.

**The case of `BurstsTest`, traced** at fe39cb7e without that commit's line, in `alsoToSeveralPeersOnALineThatNobodyHasStated`:

| s after the network's start | |
| --- | --- |
| 4.0 | Only 16 relays are listed, so a floodfill is drawn as a guard, and is given the backup |
| 6.0 | With 23 listed, floodfills are no longer guards. It is a replica by role, but is passed over as a first hop. It is dropped, and its tunnels linger |
| 142.8 | Its last tunnel ends, so it is no longer passed over |
| 147.2 | The next renewal gives it the record |
| 153.3 | The next review of holders, of one every 30 s, withdraws the backup. Its link lapses later still |

So two timers raced, and the judge's one look, at 150 s, fell between them. The guess in fe39cb7e, that it came between two tunnels, was wrong. That commit took the backup away earlier, but left the link, which has the same address.
`norOneThatWasItsGuardWhileTheNetworkWasSmall` makes this happen, looks every 50 ms, and fails at fe39cb7e.

## What is left

**A dial to a floodfill that keeps the last record.** It has both until that record lapses, 60 s after its last renewal. After a lost disk it is asked to forget within seconds. For a second reader, no design avoids this:

1. A record is good for 24 s, for promise 3, and its owner cannot take it back without a tunnel.
2. A router that has lost its disk knows only its cards. It cannot tell that start from a first one, nor which cards are replicas. One whose guards have all died, or all lost their role while a network forms, may have only replicas left.
3. So it must dial such a floodfill, or wait until the record is gone.

Step 3 is the weak one. If floodfills kept nothing of a record beyond 27 s, a router could wait so long and have 18 s left, which is enough for most restarts but not for promise 4's sum. Every first start would wait too, and readers would lose *lapsed*.

**A former holder that is not heard in time** after a lost disk has both until its first packet arrives, or for five minutes if none does within 30 s. So does any former holder if the router comes back at another port. Both need the roles to have moved meanwhile.

**A floodfill that keeps a log** sees a card's link end, and a new record come a moment later. Nothing that keeps promise 4 hides that where the cards are the only floodfills. Such a card can [look up a known address and match the time](few-see-every-restart.md) without being a floodfill.

**A cache node** may be given a copy of any record that others look up. The owner has no say in that.

**Read again.** A second model found the judge stricter than before, and the argument above no proof, for its step 3. On real processes it read the records of 8 floodfills among 14 relays every 0.1 s, through the first start of a `--client`.
Before the change two cards had its link beside its record for the whole 15 s, and afterwards none did. That was one run of each. A testnet has no unlisted server, so that was not tried.

**`FORGET` erases links and backups, and not all of the heap.** The same reader found the four bytes of a site's address in the live heap of one card, beside its key, a minute after a restart with an empty disk. That may be chance, and was not traced.
By reading, these keep an endpoint after `FORGET`, and `relay_records` lists none of them: `Delays` for a neighbour that was 350 ms late, `LinkTable.lastSilent` for the last that fell silent, and `answered` in `BackupStore` and `PeerListMirror` for one that fetched a backup.
An `ExpiringMap` frees an entry only when it is next used, so those can last. Rate limits keep the subnet. The next step is to key them by a salted hash, or clear them at `FORGET`, and to search a heap for the address in a test.

**A lead that was not traced.** With the draws of a draft for long messages (`536f22b1`), `sim --explore --ranges --seed 2000` had a floodfill hold a router's backup beside one of its records. That draft is from before the rule that passes over such floodfills.

## What the simulator still finds

One run of each, at 3ecd4871, with `--crypto stand-in`. None was traced, so the causes are guesses from the times.

| run | what the judge found | likely cause |
| --- | --- | --- |
| `sim scenarios/outage.json --routers 40 --seed 9103 --set network.lines.2.role=unlisted` | 7 records given beside a backup, 42 s after a fifth of the routers came back with their disks | Only saved holders count as having a backup of the last run. A guard that had one, or a holder that was not yet saved, does not. `FormerNeighbours` would hear them, but runs only with no saved guards |
| `sim scenarios/restart.json --routers 40 --seed 9101`, with the same `--set` | 4 given beside a link, 10 s after 45% had died and some had restarted | A link of the last run, or a dial for want of guards |
| `sim --explore --unlisted --seed 920001`, 1 of 14 seeds | 1 given beside a link, 0.5 s after disks were lost | A renewal of the last run was still on its way when a card was dialled |

**In the first, 2 of 25,886 messages also failed with `not_found`,** where none did before bb31d4ed. That is [a wrong answer](unlisted-address-is-not-found.md).
