# Upgrades from the releases, by hand and by test

*2027-01-08, from a built `179b17f6` to `a77a9fe6`, on real processes, in one run. The reader, a model, wrote none of the migrations.*

## A network

**A new router cannot join old ones.** The guide said to upgrade a quarter of the relays, and to go on when they were ready. Beside nine old routers, the first new one had 24 links and the time, but after 75 s still waited for `peers`,
and said that nobody had answered. `SYNC`'s question and answer have both grown, and the version of the protocol is still 1, so it cannot tell an old peer from a silent one.

The wire protocol may change, so the guide and the changelog were mended, and not the code. With a quarter restarted every 10 s and no waiting, each router was up within 20 s of its stop.
A later release should raise the version when it breaks the wire, so that `status` can name the cause.

## A mailbox and a newsroom

The old program made a mailbox with three keyed messages, of which one was read. By its own guide it made a newsroom of two hosts, with a fetched tip, a reply, a backup, and an unfetched tip with a file of 589 kB.

| step | result |
| --- | --- |
| The mailbox's router starts | It converts the file. The two unread messages come in order, and the read one does not |
| The read message's key is sent again | It is confirmed, and not shown |
| The changelog's steps 2 to 5 | Each worked as written |
| The old desk, phrase, invitation and backup | The desk and the restored backup have every letter, the file is identical, and the source reads the reply and writes again |

## Programs that follow the old docs

| program | result |
| --- | --- |
| The blocks of its guides to a site (SOCKS), a chat room and forum, an application (Java and Python), and a newsroom | All work. The last starts only two of the three hosts that `init` now makes, and `publish` says so. The changelog now has that. Its Chromium line needs a screen |
| The old client jar | It reads the old mailbox. A new mailbox is refused, as the changelog says |
| SAM 3.1: streams, and a datagram by the UDP port with a short ID | Work |
| The client's public methods, by `javap` | None is gone |
| Every command's options, from picocli's model | Only `newsroom adopt` is gone. `remove-host` and `init --hosts 1` are refused, with advice. The changelog has all three |

## Stored data

| release | keys and mailbox | newsroom: folder, hosts, desks, backup |
| --- | --- | --- |
| `cc99feb` | `OldMailTest` | It had none |
| `15ca741`, `557cbaf4` | `OldMailTest`, **new** | `FormatOneTest`, `DamagedOldDeskTest` |
| `7894c4fb`, `ecfcc2d8` | `OldMailTest`, **new** | `MigrationTest.soDoThoseOfTheTwoReleasesBefore`, **new** |
| `179b17f6` | `OldMailTest` | `MigrationTest`, `UpgradedDeskTest` |

The new data was made by those commits' own code, and all of it opened with no change to the program. Both newsrooms have rosters of version 3. Version 4 is read only from a test vector.

Two tests of `OldMailTest` gained four cases each, and lost none. Until `557cbaf4` a file kept a label that was a number as text, so the test expects text of those three releases.

The two newsrooms were first added to `FormatOneTest`, where six cases failed because it expects what only format 1 does: a desk's conversion, a backup without later keys, and no stored warning of a second copy. That test is unchanged.
