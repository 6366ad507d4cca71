# A second reading of what two readings left, and of the last changes

2027-01-08. By a model that wrote none of it. It follows the readings of [bridges and parsers](second-reading-of-bridges-and-parsers.md) and of [the readers' fixes](second-reading-of-the-readers-fixes.md), and settles their doubts.
It is by reading, tests and fuzzing. No router was put under faults. Nobody has read this reader's fixes.

## Found, and fixed

| fault | |
| --- | --- |
| [An ack erased an unpinned repeat](../bugs/ack-erases-an-unpinned-repeat.md) | An unlikely loss |
| [A stranger could take a group's name](../bugs/stranger-takes-a-groups-name.md) | A leak |
| [A repeated list removed a member](../bugs/repeated-list-removes-a-member.md) | An unlikely loss |
| [An animation kept erased pixels](../bugs/animation-keeps-erased-pixels.md) | A leak |
| [The packages lacked old encodings](../bugs/bundles-lack-old-encodings.md) | A cleaned page lost its letters |
| [A WebP was decoded past its end](../bugs/webp-decoded-past-its-end.md) | A wrong copy, and a long wait |
| [A PNG made the cleaner loop](../bugs/png-chunk-of-no-bytes.md) | A long wait |
| [Short ids cost their answerer too much](../bugs/short-ids-cost-the-answerer.md) | Denial of service |
| [SOCKS ignored a forged invitation](../bugs/socks-ignores-a-forged-invitation.md) | A misleading failure |

A test of each failed before its fix. For the PNG and the encodings, the old behaviour was shown by hand instead.

## Read, with no other finding

The bundles' scripts, `Windows` and `Win32`; `UdpSocket` with IPv6; the receiving of runs, and `DeferredSocket`; gossip's answering side; `StrictPdfParser` and `RepeatedKeys`; `SendWindow`, `Recordings` and `OfficeFiles`.

The code and tests of the commits after `bac96f4a`, up to "Leave failed and narrowed relays sooner", some of them as drafts. So were drafts of the compiler on demand, and of the store's cheaper queries. Their docs were not read, nor "Share the network of mail hosts between lab drops and lab wakes". In particular:

- **Catching up without new mail.** It needs a donor's "serving" to hold for its whole listing, which `Answers.to` ensures. It needs version 0 to erase nothing, and a mailbox's floor of version 0 is at the first position.
- **A new network's guards.** A slow clock cannot make a network look new, since no guard is drawn before the time is known.
- **The ceiling on renewals.** Holding all of 120,000 places costs 2³⁰ hashes a second, more than what the threat model already says ends most streams.
- **R90** has the old limits again: 120 + 8 s for a drop, and 20 s for a chat. The plans for full hosts and upgrades only add rules.

## Doubts that are left, from reading alone

- `MembershipGossip.sync` counts an audit as a fetch of lists, though in a large table it fetches none. In an outage each can put the next lists off by 20 s.
- In a draft, a host reuses the network's time for 100 ms. A pause of its virtual machine stops both clocks, so if the router has the time again sooner than that, mail's deadlines are judged by the time before the pause. Reading the clock as each request arrives would close that.
- An errand sends before its first tunnel's echo is back. Its endpoint may so tell that tunnel from most others, and date the errand's start.
- A video with transparency is copied or flattened, and nothing looks under its transparent pixels.
- A benchmark on several machines gives floodfills the CPU first. Its figures must say so.

## Changed tests

Nobody else has checked these.

| test | change |
| --- | --- |
| `ChatTest.aFullQuotaDoesNotKeepARemovedMember…` | The stranger's group has its new name |
| `CatchingUpTest.aDonorThatStalls…` | At most 68 checks, for exactly 68. Exactly so many needed one thread's four requests to be sent before another's answers came |
| `HostedMailTest.aMailboxThatStarts…` | A host seems slow after 30 minutes, for 10 s. A stall of 10 s would have had the mail read from every host |
| `SyncFloodTest`, the drops' `Owner` | Fixtures: the attacker can be in another network, and a refusal can end |

## Fuzzed

`cleaners` had 25,000 inputs in five minutes, the last of which was the WebP. After that fix it had 29,700 more, with no finding. That is little. `login-proxy` had 3,000, with no finding. Jazzer is told to expect that target's connections to loopback.

**Still without a target:** recordings and HEIF, which other programs read; SQLite's rows; the outer layouts of `RosterFile`, `GroupFolder`, `OldFolder` and `ViewFile`; the desk's `Seen` and `Published`.
**Still not read:** `QuorumReads`, `TableJudge`, the PDF's fonts, and the office files' filters of XML.
