# What three testers checked at bac96f4a, and their leads

All three were models that wrote none of the code. They had about an hour each, on real processes. Their 16 finds have entries among [the bugs](../bugs/README.md).

## What held, in one or two runs each

- About 20,000 messages under kills, pauses, cuts, suspends, NAT and wrong clocks: none was silently lost, doubled or reordered, lookups were fresh, and five restarts took 16.4 s at most.
- Power cuts around an upgrade from 179b17f6 and under load lost none of 3,270 letters and five tips. Newsrooms of 557cbaf4 migrated. A desk on a full disk stayed whole. The unpacked .deb ran two hosts.
- 25,567 SAM datagrams under loss and kills, bridges through obfs4 and SOCKS5, and 56 variants of input files.

**Not checked:** promise 2 in relays' memory (the search also found nothing in the sender's, so it proves nothing), others' I2P clients, the .deb's scripts, and relays behind NAT.

## Leads

Each was seen once or only read, and none has been followed up unless a bug's entry says so.

| area | lead |
| --- | --- |
| streams | Two answers on a peer's stream timed out between untouched ends, of 12,796 messages. A false `not_found` under overload. Timeouts to slots in under 15 s |
| drops | `Correspondence.onCannotSeal` fails all waiting letters with the oldest. On a sleeping device, `AckQueue` may date an ack by a wrong wall clock |
| SAM | A datagram can come before `SESSION STATUS`. A backed-up control socket stops reading commands |
| bridges | With a dead obfs4 card and a sound plain one, every card goes through obfs4proxy, and the router does not join |
| private sites | `revoke` of an unknown name says `storage`. After `keys delete`, a running site's readers cannot be revoked |
| keys | `keys import` takes any keys for a mailbox whose key file is lost, and then refuses the right ones |
| newsrooms | A migrated group of five opens before its former hosts are drained. `renew` does not extend `foundsUntil`. `desk read` on a full disk blames the wrong folder. `desk delete` on a removed desk leaves files on the hosts |
| relays | A clock that goes back over a month's start, and returns, resets the monthly cap |

## Later leads

From models testing 9300dcf1 to f3d29085, by reading unless a row says otherwise. Of the earlier ones, the answers on a peer's stream, the slots' early timeouts and `keys import` are now mended.
Heap dumps, disks and logs of 20 relays held none of nine addresses, of which the same search found seven in a sender's heap.

| area | lead |
| --- | --- |
| hosted mail | `confirmWhole` took two refusals for "nothing written", [which is mended](../bugs/refused-parcel-comes-from-a-silent-host.md). A record of pins can outlive an older copy's key. Used labels are not charged to the keys' quota. With one host full and another slow, keyed mail is shown unpinned |
| labels | Machines that are cloned with the same name, id and path count as one router, so a repeated ack can erase unseen mail. A renamed data directory counts as another, and refuses a reused label's ack: that was shown twice. [No rule depends on the router now](../bugs/old-ack-names-a-reused-label.md) |
| hosts | Copies ignore `MailPolicy.KEPT_FREE_BYTES`. `replace 2 --seized`, `replace 2` and `--cancel` should lift the guard against two new hosts |
| streams | With e51c8f90, in three runs of four, streams to a receiver that was nearly always paused failed with `peer_full`, and in none of three at bac96f4a |
| guards | `PathAttackTest` passes no hops, so it never attacks the new excuse for a guard's failures |
| chat | An unfinished file earlier in the same stream still blocks the ack that should make room in the drop |
| files | A picture in the unseen branch of Word's IF would appear. A name in an .ods that refers to another file became #NAME? in the copy |
| SAM | Datagrams to one peer, by its name and its full destination in turn, came out of order once |
| keys | `keys list` stops at the first damaged key |
