# Newsroom hosts, uploads and pages

*Begun on 2027-01-05, at `f1199fc`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

[The format](newsroom-format.md) has its own entry. This one is about the programs. Every figure is from real processes on one machine of 32
cores that was overloaded by other work (a load of 55 to 150), with 12 or 14 routers and two hosts.

## Choices

They were made by reasoning, and none of the losers was built.

**Hosts copy by pulling a log.** A host that pushes must know what the other has, and is wrong as soon as that one comes back with an old
disk. A host that pulls keeps its cursor only in memory, and the cursor names the other's run, so a restart of either reads the whole log
again. An old disk, an empty disk, a new host and a plain restart are then one case.

**A rollback journal, not a write-ahead log**, on hosts and desks. The mail drop's log kept deleted documents. This costs more syncs, and a
host syncs every chunk. On loopback an upload still ran at 3 to 4 MB/s; what limited it was not looked into.

**The page serves slices of the files.** An ordinary form would stream each file once. Files must be read twice, and again from any place
when a host dies, and may not be copied to a disk. So the program tells the page which slice it wants. Text works without scripts.

**mat2, not a Java library**, for metadata. One kept tool covers photographs, PDFs and office files, where Java needs three libraries and
removal code of our own. The price: it must be installed, it needs a copy in `/dev/shm`, and so files over 256 MiB are not checked. The page says so.

**A secret path, not a cookie.** Browsers send a cookie for 127.0.0.1 to every port, and so to other users' servers. The secret shows in
the browser's arguments, so on Linux the owner of each connection is checked too, and elsewhere the browser is not started for you.

**A page for a failed visit** is sent only on port 80. It means telling the browser that the connection was made, so `curl` without `--fail`
now exits with 0 there, and shows a 502.

## On the laptop's line

`scripts/laptop-line EXTRA ./hollowmere tip send …`, inside `unshare --net` with a testnet, puts the source behind `real-lines`' laptop
line: 4 Mbit/s up, jitter, burst loss and stalls. The other links have no delay or limit, and `EXTRA` ms each way stands for them. Times are
from starting the program to two receipts.

| sent | extra delay | time | of the uplink | up the line |
| --- | --- | --- | --- | --- |
| a short tip | 25 ms | 7.0, 5.5, 5.4, 6.0, 5.4 s | | 60 kB |
| a short tip | 250 ms | 9.1, 9.0, 9.1 s | | 70 kB |
| 30 MB | 25 ms | 95 s | 63% | 41 MB |
| 30 MB | 250 ms | 118 s | **51%** | 42 MB |
| 100 MB | 100 ms | 303 s | 66% | 136 MB |

The files go up once; the other 36% is headers, padding and resends, and caps the share at 73%. A gigabyte would take 50 minutes on that line, and
was not run. Relays on slow lines were not tried either, and may well be the real limit.

## Memory

1 GB on loopback took 288 to 331 s. The source's resident memory, after Argon2:

| heap limit | how | at most |
| --- | --- | --- |
| 192 MiB, a router's | `tip send` | **273 MB** |
| 64 MiB | the page, in Chromium | 143 MB |
| 48 MiB, which ships | `tip send` | 118 MB |

I had expected a few chunks in flight to mean a small process. But chunks live long enough to be promoted, and the serial collector lets
the old generation grow to its limit. Hosts do the same, and reached 275 MB. The journalist fetched and saved that gigabyte, unchanged, in 200 s.

## Faults

`HostFaultsTest`, `HostileHostTest`, `UploadTest` and `CommandsIT` run in `./check`. Once, by a script that was not kept, two sources and a
journalist worked for 330 s while a host was killed ten times, at random instants; twice it came back with an old disk, and twice with none. All 72
tips and 10 replies got two receipts. A second desk and the sources then found none lost or doubled, and none of the 11 confirmed deletions undone.
One more deletion had been reported as not yet confirmed. **Loss of power has not been tried.**

What went wrong on the way:

- A host that was nearly full refused an upload for lack of the space that the same item, copied from the other host a moment before, had taken.
- Letters were fetched from one host after the other, so the first could stall a desk for ever with a long list and slow answers. They now take turns.
  Files have no such rule yet: a hostile host can slow a transfer for which it is chosen.
- Locking a desk overwrote its key, from which the names of its files follow. A download that was still running would then have taken every file for a stray.
