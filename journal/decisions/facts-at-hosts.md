# Facts at hosts: listing them, room for them, and moves

**The problem.** An ack is now a record that outlives its letter, and a reader needs all facts before it shows anything. That asks three things of the layer below: a listing that is cheap to repeat and says who answered, room for facts at a full host, and a move that shows nothing until it has ended. [The protocol](../../docs/protocol/mail.md) says what was built, in `mail.hosts`.

## Listing

Facts are read from the hosts' logs, with a place for each host. A repeated listing is one round trip, and brings only what is new. Letters are scanned first, since a scan gives the oldest first and a log does not. The logs then find what the scan's two hosts lacked.

| what was tried | result, simulated with 300 to 600 ms each way | kept |
| --- | --- | --- |
| A sleeping router's call lists the facts, then the letters' names, then fetches them | 9 requests when idle, and 3,150 ms for 100 letters. Before there were 3, and under 1,600 ms | no |
| One request to each host for letters and all facts, with bodies from one | 3 requests, but of 414 bytes, against a limit of 300 | no |
| The same for letters, acks and marks only. A new ack or mark makes the reader list the facts | 3 requests of under 300 bytes, and under 1,600 ms | yes |
| Pages of 1,024 names | 20,000 records took 64 s, and a reader's `open` fails after 40 | no |
| Pages of 8,192 | 24 s | yes |
| Acks and done keys extend one record, up to 1 KiB | 99 acks are 4 records. An ack's write is up to 1 KiB longer | yes |
| The newest epoch from a scan with bodies | A start fetched a 100 kB parcel three times more. Names are enough unless a host claims a far epoch | no |
| A watch on the parcels and the facts | Not built. Each host would push back every write, on lines that are already the limit | no |

A shared record first lost keys in one case: `delete_mailbox` at another router had given it a tombstone, and hosts sign for a write below one. The writer now starts a new record when a host says so.

**Still to do.** A pick and a label are a record for each letter, for 34 days, so [a busy mailbox opens slowly](../bugs/busy-mailbox-opens-slowly.md).

## Room

Mail stops 12 MiB before a disk is full, but other files do not. SQLite can commit with no free block if its file has free pages and its journal has its blocks.

| option | why not |
| --- | --- |
| A ballast file that is deleted when the disk is full | The program that filled the disk takes those blocks at once |
| Keeping the free list long | Mail takes free pages first, so each would be written twice |
| **Rows of zeros, deleted 64 KiB at a time** | Chosen. They cost nothing until the disk is short, and the schema is unchanged |

On a real tmpfs, with another writer taking every free block before each commit, and one restart, a store made 4,323 commits with 2 MiB of ballast, and none without. `BallastTest` checks that neither file grows. It holds nothing on a file system that copies on write.

## Moves

A move's records carry its position, so nothing is added to their formats, and the pick of a moved letter is tagged by its id. The file notes each try: begun, frozen, abandoned, erased.

- **A name for the move that is derived from the file** lost. A try that was refused leaves tombstones under its ids, and the next could not use them.
- **A note beside the file** lost. A backup that is put in the file's place would be taken for the file that had moved, and deleted.
- **Ending a frozen try, and then deleting the file,** lost mail in a test: a copy of a frozen file can be restored without its token, and take more. The file is now moved again in any case, and the fingerprints leave out what has moved.

Two things are not handled. Each can repeat a message or drop a warning, and none loses mail.

- What a refused move of 4498513b left at the hosts, if its own erasing failed too, is no longer erased by the next move.
- A gap that salvage has left is not marked once the file has moved. The mailbox says `restored`.

## On real processes

One run, with each host's folder on a tmpfs. A file with 193 unread keyed messages of 60 kB was moved, and its router was killed five times on the way. All came once, under the names that they had had.
Other files then took every free block of all three disks, again before each ack. A sender got `peer_full`. The reader was shown those and 60 keyed letters from its drop, and acknowledged the letters one by one, while one host restarted and another was killed. None came again.

## What hosts pay

`lab busy drops --drops 3000 --callers 64 --routers 4 --rates 50,150 --seconds 15`, on 14 routers and three cores of a busy machine, the two versions in turn. All letters were confirmed.

| | p50 at 50 a second | p50 at 150 | p99 at 150 |
| --- | --- | --- | --- |
| 4498513b | 18, 15, 12 ms | 74, 72, 57 ms | 320, 162, 156 ms |
| facts | 15, 13, 15 ms | 55, 72, 83 ms | 237, 176, 186 ms |

No difference shows through the noise. That load writes erasures itself and no facts, so it measures the policy and the ballast, and not what picks and acks add. It has not been run with 100,000 drops.
