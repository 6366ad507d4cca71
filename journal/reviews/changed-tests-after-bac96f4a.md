# The tests that changed after `bac96f4a`

Read by a model that wrote none of them, and none of the fixes. Tests that were only added are not listed, unless they changed again. A verdict comes from reading, unless it tells of a run.

| test or rule | change | verdict |
| --- | --- | --- |
| the fuzzer's `ChatTarget` | Senders have real addresses, and half the inputs are choices | **Its replay had become looser, and is restored.** No kept input made a post of version 2, and the two about groups no longer came from the founder. The corpus has 41 more, from a run that took coverage from 618 to 1,212 and found no fault |
| `MailHostsIT` | After the move it looks up until the record is the new run's | Rightly changed: promise 3 lets a record be 30 s old. It still accepts no failed message. It does not time the wait, and `NewRunLookupTest` is what shows [the fix](../bugs/newer-record-thrown-away.md) |
| `AbandonedStreamTest`, `TestReactor`, `TcpApp` | The clock stands still while the router waits for the kernel | As strict: the same sizes, 20 s and assertions, and only this test asks for it. It was run, and passes. A router that waited for good on such a socket would now hang the test, since virtual time cannot end it |
| `StarvedRestartTest`, an expected failure | A first draw with a 160th of a core | Stricter, since a cure must pass the old draws too. Run without its mark, it fails at that draw's time: 14 of 40 addresses take over 25 s, and the slowest 28.7 s. Its comment's "so wide" is true of their number, and hardly of that margin |
| `OverdueTipTest`, junk that was sealed to nobody | It must get no fetch mark, and go only when its room is needed | Rightly changed: the old one required the guess that [erased unread tips](../bugs/shorter-retention-releases-unread-tip.md) |
| `HostedMailTest`, a reader that comes back | Renamed to a second listing, with a router's label | The same assertions. The old name claimed [a bug](../bugs/acked-mail-shown-from-cache.md) |
| `HostedMailTest`, two tests of another router's mail | A router's label in place of `b` | Rightly changed: the old ones required that two routers [share a label](../bugs/twins-labels-collide.md). `anAckSparesAnotherRoutersStreamWithTheSameLabel` has a reader's label |
| `TruthfulnessTest`, a deletion that stops half way | The line is cut, where a host was stopped | As strict: the same state and assertions. The old trigger was a bug |
| `MigrationTest`, `FakeNewsroom.awaitImports` | One `host.db` of one page may remain | Rightly changed. It must remain, have no room for a record, and be refused by the old version |
| `RouterLoopTest`, the two about backlogs | One has no limit on its time for reading. The other allows one packet, not a batch | The first no longer depends on the machine's speed, and so would not notice a default limit that is too short. The second is stricter |
| `OptionsTest`, a stranger's text | CR LF is one line break | As strict: no control character is printed, and the heading is indented |
| the store's `Judge`, `seats.pml` | Only a split group is excused, not every double fault among spare machines. The model's last round copies less | Stricter. All that is excused now was before. Its own expected failure shows the rest |
| `Timeline`, `Transcript` | A slot's trouble excuses only its own streams, for 45 s | Stricter |
| `Planner` | Clients start with the network, also beside sleepers | Stricter: it takes out a way round a bug |
| the harness | A host has half the time to serve again. New rules for backlogs, full hosts and upgrades. A cancelled connection is closed | Stricter |
| `Driver`, `Launcher`, `Hosts` | The ramp pauses after the floodfills. On several machines the others run under `nice` | No rule changed, but **the conditions are kinder**. Such runs cannot be compared with earlier ones, and say less about floodfills on full cores |
| `ChatStory` | When faults end, a user's idle machines run too | Rightly changed: what was written on one is sent only then |
| `verify/office` | A case starts again if LibreOffice itself fails, up to 30 times for each worker | **Looser than when it was added**, which was after `bac96f4a`. A wrong copy is never tried again. One that crashed LibreOffice only now and then would be printed, and could pass |
| the promise T3 | A reply reaches its readers "until it expires or is deleted" | Narrower words, as T1 has for tips. No rule changed |
| `BrowseIT`, `OperatingIT`, `SleepIT`, `OldMailTest`, `newsroom_pages.py` | More steps, releases or assertions | Stricter |
| the fuzzer's limit on allocation | A target may have its own | As strict: only the new `cleaners` does |
| `AliasTest`, `ChatTest`, `ComposerTest`, `CongestedRequestsTest`, `DropStoriesTest`, `FullTableTest`, `HerdingTest`, `LoadTest`, `PastedInputTest`, `SlotsTest`, `SyncFloodTest`, the rest of `HostedMailTest` | Helpers were drawn out | As strict: the same numbers and seeds |
| `AdministrationTest`, `GroupFolderTest`, `App`, `FakeDrops`, `FakeGroup`, `FakeSocket`, `FakeTransports`, `MailRouter`, `Owner`, `Script`, `Sender`, `SimNetwork`, `StoryRun`, `VirtualBridges`, `World`, the event `starve` | New signatures, options with the old default, and mended fixtures | As strict |

The reading ends at `1cc1c9db`.

## Fixes that were tried on real processes

| fix | trial | result |
| --- | --- | --- |
| [A dead slot](../bugs/dead-slot-blocks-the-live-one.md), and [a gap of our own line](../bugs/hiccup-fails-uploads-to-slots.md) | Slow applications hold six large files, while a slot or a relay pauses, or the line loses 10% | **A regression, now mended.** A slot's pause of 4 s ended its streams five times of five, and never in five at `bac96f4a`. After the cure it did not in four. A killed slot's files then failed after 8.6 or 22.8 s, and short messages took 2.7 s |
| [One list for names with the same keys](../bugs/old-export-readmits-a-revoked-reader.md) | The `keys` commands, on a folder that `bac96f4a` had made | **Two ways to bring back a revoked reader, now mended.** A name whose list is damaged cannot be deleted until that file is moved away, as its message says |
| [The newer record](../bugs/newer-record-thrown-away.md) | Ten lookups after each of eight restarts, the last two with a dead floodfill | None was old, and the slowest took 0.7 s |
| [No guard is drawn at a restart](../bugs/restart-draws-a-guard.md) | The same restarts, among 16 relays | The same five relays saw each of the seven that were watched |
| [A sleeper waits for tunnels](../bugs/sleeper-crashes-at-tunnel-limit.md) | At a limit of eight, an uploader leaves, and `wake` comes during a call, as it ends and after it | No crash, and each message came once |

`bac96f4a` passed the trial of restarts too. So it shows only that those two fixes did no harm there.
