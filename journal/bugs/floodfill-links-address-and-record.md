# A floodfill's records linked an unlisted router's IP address to its destination

    Findings: new
    Status: fixed
    Test: FloodfillRecordsTest, ChangeOfSidesTest, OpenBugsTest.noFloodfillHasAnAddressBesideItsRecordAfterALostDisk, scenarios/regressions/holders-among-replicas.json
    Found by: a model that saw both in floodfills' memory at 4498513b, and another that looked for the link

**The cure.** [Each floodfill now keeps records or unlisted routers' addresses, and enforces that on itself](../decisions/records-or-addresses.md). That entry has the costs. The judge has no excuse for a pair any more.
A model testing b664abbb had shown that the earlier cure, in which each owner avoided the floodfills that had its address, exposed 100 of 143 restarts with an empty disk.

The rest of this entry describes that earlier cure. Of [what it left](#what-is-left), only the floodfill that keeps a log remains. The argument there that no design avoids a pair was wrong: it assumed that a floodfill takes every dial.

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

## Pairs after restarts

The simulator found these at 3ecd4871. Each was traced at b4609645, with every dial, close, save and store of the router.

| run | pairs | what happened |
| --- | --- | --- |
| `sim scenarios/outage.json --routers 40 --seed 9103 --set network.lines.2.role=unlisted` | 7, beside a backup | Two floodfills were guards of a router that died at 40 s, and so kept its backup for five minutes. It came back at 110 s and used other guards. At 152 s its roles moved, and the two became replicas |
| `sim scenarios/restart.json --routers 40 --seed 9101`, with the same `--set` | 4, beside a link | The router last saved at 250 s, took a new holder at 299 s, and died at 361 s. It was back at 366 s, and gave that relay, by then a floodfill, its record at 370 s |
| `sim --explore --unlisted --seed 920001` | 1, beside a link | It sent a renewal, and 30 ms later had died, lost its disk, and dialled that floodfill as a card. The dial overtook the renewal |

**The first two have one cause.** `AddressTraces` knew who had the address, but only in memory. A start rebuilt it from the saved holders, which left out guards, cards and stand-ins, and anyone since the last save, up to two minutes earlier.

**The cure** is to save the traces themselves (`SavedTraces`), and to have the driver save whenever they change in a way that matters. Both directions do: a relay that the disk lacks may be given a record, and one that it names in vain is dialled to forget while it holds one.
What is left of those two is a crash within the 250 ms and the write that follow a dial, a crash before the router has joined, and an old disk. The search found that last one in `--explore --unlisted --seed 950107` at 363b3795: the restored disk lacked a holder that had been dialled 0.6 s before the crash.

| option | why not |
| --- | --- |
| Count all saved guards as having the address | It mends only the first. The sample also has relays that were never dialled |
| Listen for stray packets at every start, as after a lost disk | It would cover old disks too. But a floodfill that guesses the address could then test its guess at every restart, and a NAT may have forgotten the holder |
| Hold a dial until the disk has it | Every start would wait for a disk, to close a window of a quarter of a second |

**The first version showed restarts to more relays** (1645b544). It saved every dial, answered or not, and took each for a holder. A start on a late line tries many peers, so the next start dialled those to forget: three in `StandInTest.norAServerWheneverItsLineComes`, which failed.
Now only answered links are saved. One that had no backup is passed over for 40 s, and is dialled only if too few replicas are left. That test passes on its own seed and six others.

**The third is not mended.** It is [the dial to a card that keeps the last record](#what-is-left), in another order. The judge excuses that for a record that is held, and not for one that arrives, so the search will go on finding it.

## Pairs while a network forms

`HostingRangesTest` failed on its seed 2000 at `5b7b606f`. Traced: 17 s after the network's start, a router sent its record to a floodfill, and 0.8 s later dialled it as a guard. The dial arrived first.
Such a floodfill was withheld only while some other guard was up and had not just refused a tunnel. In a network that is forming, guards often refuse. It is now withheld while any other guard is up.

| `sim --explore --ranges --seed 2000 --seeds 60` | seeds with a pair | other failures |
| --- | --- | --- |
| `b4609645` | at least 6 | seed 2031 failed 224 messages |
| `933eaeab` | 4 | the same seed failed 284 |
| `5b7b606f` with that change | 1, which is seed 2013 | the same seed failed 214 |

All of those pairs came within the network's first 20 s. Seed 2013 dials two such floodfills as guards, probably because no other was up. Seed 2031 was not traced.
The cost is that a router whose other guards all refuse waits for them, or for the record to lapse. That was not timed by itself.

## Can a card or a holder link both ends?

It can have the IP addresses of a sender and of a receiver together, since it may be a card or a holder of both. But while it has an unlisted router's address, that router shows it no key: not its own, nor one that it looks up, nor as the replica behind a cache node.
So its records have two addresses and nothing that joins them. `FloodfillRecordsTest` checks both sides, and the simulator only the owner's. A relay's address is public, and it has links with floodfills for other reasons, so those tell nothing of its lookups, which come through tunnels.
The exceptions are those under [what is left](#what-is-left). They join an address to its own key or, for a floodfill that keeps a log, to what it looks up just after a start.
