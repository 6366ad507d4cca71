# Drops: mail for someone whose router is off

## The problem

A message to anybody who was offline failed. To connect two laptops, a tester had to invent a post office, tokens, cursors, retries and a second layer of encryption.
The store already kept a mailbox's mail on three hosts, but only the owner's router could write there. [The protocol](../../docs/protocol/drops.md) says what was built. This says why.

## A letter is a parcel

| option | verdict |
| --- | --- |
| The owner's router moves letters into its mailbox | It uploads every message again, to three hosts, before a waking device can show it |
| A reader of its own, with a mark for each stream | Notes, keys, credit and `again` would be written twice, and a key would not count across the two ways in |
| **A letter has a position, and is indexed like any parcel** | Chosen. An ack replaces the letter with its tombstone, so erasing and acknowledging cannot come apart |

The first version read both kinds of mail on one thread. `aReaderThatComesBackFetchesNothingAndTheMemoryIsGivenBack` then failed, rightly: mail in memory waited for a scan of the drop. They are now fetched side by side.

## Order

With one letter of a stream on its way at a time there can be no gap, but a message then waits for up to two round trips. So letters are pipelined, and each names its predecessor.

Reading hosts' logs would need a buffer for letters out of order, as large as the drop after a host has caught up in the order of hashes. Putting the time at the front of the id makes an ordinary scan give predecessors first, and makes a poll a scan from a time. No cursor can go stale. It costs a host's disk showing the second at which each letter came, which a live host sees anyway.

A letter whose predecessor never arrived must be erased, or junk would keep its room for a month. With an ordinary tombstone its own successor would take that for an ack, so there is a lower version for *discarded*.

Letters have no deadline at the hosts. That would take a second commit, and `unknown` is true without it. A refusal by all three hosts is `unknown` too, since a liar could refuse a letter and pass it on.

## Why the key does not rotate

The plan was weekly prekeys, as a newsroom has. But the owner must be able to read on any machine with the keys and the token. So whatever opens a waiting letter must follow from those, and from what hosts hold.

| design | somebody who copies one host's disk, at any time or all the time, and steals the keys later | cost |
| --- | --- | --- |
| One key, derived | reads every letter in the copy | none |
| Weekly keys, derived | the same | the owner must come back before they run out |
| Weekly keys, random, kept on the hosts sealed to the owner, and erased later | the same: a prekey must stay for as long as a letter to it may wait, so every copy that has a letter has its prekey. That holds for old disks and backups too | 11 kB a drop for nine weeks, and a last resort for longer absences |
| Random, and only on the owner's disk | reads nothing that is old | confirmed mail is lost with that disk |
| Random, and split two-of-three among the hosts | reads nothing older than a week and the 31 days, unless he has two hosts | see below |

The third gains only where a letter's bytes outlive its prekey's by chance, in blocks that a file system has freed. On the wire, streams have forward secrecy already.

The last is a real gain, and was not built. Hosts cannot copy shares from each other, so two disks that are lost one after the other while the owner is away would make confirmed mail unreadable, where the store today loses nothing. Mending shares without the owner needs a protocol among the hosts, with no library to take it from.
An application that needs more can ratchet inside its messages. A card has a format version, so a later design can replace it.

## What links a sender's letters

| choice | what it would have shown |
| --- | --- |
| Calling from the sender's own destination, or with its tunnels | Its address, or its published leases |
| Calling from its mailbox's caller | Which drop's owner writes to which |
| One throwaway for all drops | That several drops have one correspondent. This is what happens beyond eight at once, where timing shows it anyway |
| A pass for each correspondent | A lasting pseudonym. With one for all, a correspondent can fill the free room, and the others then pay |
| The tenant's chain in the card, so that a letter names its account | To every sender, that two drops have one token. Hence the hidden registration, and `Policy.accountOf` |
| Milliseconds in a letter's time | The error of the sender's clock |

## Postage

The newsroom's base effort, of 32 and 1 for each 256 bytes, would take 0.1 s for a short letter and 10 s for a mebibyte. A drop's is 4, and 1 for each 16 KiB. It is the rising price that resists a flood.
Tickets that pay for several letters would save hosts a try at Argon2 for each, but need state at the hosts, or ids that are not hashes.

## Wrong guesses about pushing

- **The first copy would do.** It is safe against replay, as the model shows. But a letter that only one host had could be shown and then vanish with that disk. A reader now waits for the second.
- **One long poll would do.** It is blind for a round trip after each answer. A host now keeps a stream's place, so that repeats of the request can wait in line. That took the p99 until a letter is shown from 3.4 s to 1.2 s.
- **A watch would keep up.** It gave 12 KiB a round trip. At 100 letters a second for 20 s in virtual time, the last was shown 155 s late if the reader left stragglers to the watch, and 13 s late if it scanned everything again. A watch now names up to 512 records, and a scan for them ends at the last.

## Readers that evicted each other

Strangers' responses share 2 MiB at a host, and the stream that held most was ended for a newcomer. By the code, two owners who fetched a mebibyte each would end each other's streams for as long as a download took longer than a retry. A long response now waits, and only a stalled one is ended for it.

## Measured

`./hollowmere lab drops scenarios/transfers/wakes.json`: 31 real routers on four cores, with `everyday`'s delays and loss. Throwaways, which pay, write to six owners. The floor of a further message is 811 ms, and 1,210 at the p99.

| ms | messages | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| **Without a spare caller, and showing the first copy** | | | | |
| first, stored | 87 | 2,413 | 2,978 | 3,697 |
| further, stored | 783 | 824 | 1,003 | 1,187 |
| further, shown | 783 | 1,065 | 1,761 | 2,571 |
| **With a spare caller, showing the second copy** | | | | |
| first, stored | 174 | 1,765 | 2,075 | 2,499 |
| further, stored | 1,566 | 731 | 898 | 1,073 |
| further, shown | 1,566 | 1,146 | 1,834 | 3,384 |
| **And six watches waiting at each host** | | | | |
| first, stored | 87 | 1,801 | 2,163 | 2,638 |
| first, shown | 87 | 1,844 | 2,275 | 2,483 |
| further, stored | 783 | 813 | 950 | 1,124 |
| further, shown | 783 | 840 | 1,017 | 1,237 |

Each is one run, and other work on the router lies between them. The first block is also what a router's first contact in ten minutes costs. The busiest drop got about three letters a second. Of 87 messages, the p99 is the slowest.

A first contact spent a median of 601 ms on tunnels, 1,046 on the lookup and the card, 23 on sealing and postage, and 805 on the write. A card in the address would save a round trip, and make it 2,250 characters long.

**Without a spare caller the target of 3.5 s is still missed.** A later run had the spare switched off, on four cores that other work kept full. Of 87 first messages the median was stored in 2,889 ms, nine in ten in 3,291, and the slowest in 3,766. Further ones took 890, and 1,224 at the p99.
The limit is four round trips in a row: tunnels, the lookup, the card and the write. Only two can go. The card could be in the address. Or every router could always keep a spare, for four more tunnels on each idle one.
