# Changed tests after ddc8b6ed

Each part was read by a model that wrote none of it. Where a reader's point was then mended, the bug's entry or the test says so.

## The store's and the libraries' changed tests, read by a model that wrote none of them. Nothing was run.

| change | judgement |
| --- | --- |
| `StoreSearchTest.whenItsHalvesHaveMet…` | Stricter: a break must be told for every record of the older half. `HANDED_OVER` is judged only without a liar |
| The store's search with boot memory | Added, in `RestartTest`. The old stories are as they were |
| `UploadTest.filesAreSentOnce…` | The same count, but a **changed timing**: at the usual timeouts, nothing checks that no chunk is sent twice. Its reason is sound, but is by reading |
| `RepeatsTest` | The same bound, on a second call. It would miss a cost that is cached. Nearly as strict |
| `FewHostsTest`, T19, `seats.pml` | As strict or stricter |
| `overdue.pml` | As strict: only the new step sets the excuse, and it gains an assertion |
| The harness's restarts | **Narrower** outside `newsroom`: a killed mail host can now resume, so only power cuts and lost disks test its catching up |
| `SendsAndRequestsIT.keyedMessagesOfUnknownFate…`, deleted | **Weaker than ddc8b6ed,** as is the guide, and equal to b664abbb. The bug is open again, with a test |
| `HandlersIT.afterARestart…` | Its old case is now forbidden for mailboxes, and kept for live ones. A sender's second stream can now wait behind its first, which a tester has shown to deadlock two bots |
| `HandlersIT.anAskerThatTakesNoAnswers…` | As strict |
| `RandomFaultsIT` | Stricter in order and answers. The new allowance covers only kept messages. Its seeds tell new stories, with a fifth fewer of each old step |
| `reopened-then-imported.py` | As strict for address and repeats. It does not check that the import succeeded, though a refusal would change the address or time out |

## Mail's changed tests, read by a model that wrote none of them. Nothing was run.

| change | judgement |
| --- | --- |
| `DropStoriesTest.aFailedLetterThatOnlyOneHost…` | **Weaker in one way.** One ack used to suffice. Now it must fail as `UNFOUND`, and its repeat 100 s later must succeed. The last assertion is unchanged, and both results are now checked. The loss is a cost of the cure, and is explicit: a reader must repeat the ack. No case checks what is shown if it never does |
| `RandomStoriesTest` allows `UNFOUND` | Slightly weaker, and bounded: a host must be unheard, and one must lie or the letter have expired. It returns with the texts already in `meant`, so a failed ack that erases them would pass, as for the other failed results |
| Half of the small stories have small hosts, with `FULL_DISK` | **Weaker for those seeds.** The excuse lets any failed letter be shown and then be gone. Existing seeds that draw it, kept regressions too, now tell other stories under a looser judge. It adds full disks, but should add seeds, not take half |
| `MailModel.mayBeOvertaken`, `DrawnFileStoriesTest` | Stricter: one allowance now needs a liar, and the other certain damage |
| `OutputQueueTest`, `ThirdHostWaitTest`, `RoomStoriesTest`, two of the chat's | As strict or stricter: marks of expected failure are gone, and no assertion is |
| `FullHostsTest.readAndAcknowledge` | As strict. It acknowledges all that was shown |
| The replacement of `acked-mail-comes-again-empty.py` | As strict for that bug: it adds only a first keyed message to each try. That ack is also the run's first, but a restart follows before the race. It avoids, and does not judge, unkeyed mail on a stale session |
| Promise 1's two sentences | Stricter |

## Changed tests of overload

A model that wrote none of them read the diffs of `GrantsTest`, `WaiverTest` (now `CrowdNoticeTest`), `FakeTunnels` and promise 5, and ran nothing.

**Stricter.** Promise 5 loses its exception for waivers, and `itStillAcceptsAllThatIsWithinItsReservation` tests that. A paused stream must learn of a restart in 15 s, where 30 s was expected to fail. `GrantsTest` has five new cases.

**As strict.** The tests of a changed or repeated notice. `itRefusesWhatIsBeyondThat…` has six rounds for twelve, but after seven more in its set-up.

**Weaker, each a little:**

- `aMessageThatWaitsForTheGrantOfADeadPeer…` asked that all accepted messages be delivered, and now only the paused stream's. Other streams that had room when the peer froze may fail unseen.
- `CrowdNoticeTest.nacksFor` calls `keepTunnels` itself, so "the tunnel stays" no longer shows that announcing a crowd keeps it. `GrantsTest` shows that a queue makes that call, but only on fake tunnels.
- "No NACK at all" became "no NACK that names the owner", since the gateway now always has a queue. No case has a notice and no queue, and expects silence. (Mended: one now has.)
- `assertNobodyIsHeldBack` asked that no waiver was sent. It now asks only that tunnels are not kept, so a crowd may be announced needlessly. (Mended for noise and for others' work.)
- `aSenderThatIsToldOfTheBacklog…` now needs a queue at the owner. That follows the new rule.

## Changed tests of lookups and of floodfills' sides

A model that wrote none of them read the diffs of the tests named below, and ran nothing. Changes to fixtures alone were not read, and of the deleted cases only the names.

**Stricter:** `LinkageCheck` and `OpenBugs` excuse no pair. `FalseDenialTest` demands delivery, or the exact reason. `PartialTableTest`. Promise 2's sentence, which loses its exception.

**As strict:** `CollapseCheck`, `ReturningFloodfillsTest`, `PatientLookupTest`, `SquatterTest`. The deleted cases of `DenialTest`, `ReplicaOrderTest`, `FloodfillTableTest` and `GuardSetTest` name rules that have gone.

**Weaker:**

- `HotKeyLoadTest` averages over keepers, so one floodfill may carry about three times as much. Hotspots are in the brief.
- `ThriftyPoolsTest` passes if the pool shrinks at any of twenty minutes. That an idle stream "passes for a conversation" is a bug with no test.
- `RoomShortageTest` stopped squeezing floodfills because tunnels were then shed, untraced. That is a fault test's workload changed after a failure, near promise 5. The old case should stay, expected to fail.
- `FloodfillPromotionTest` allows 35 floodfills of 60, for 23, and needs 40 more for a stepping down, for 8.
- `DeadHotKeyTest` counts any failure where it counted *lapsed*, so a `not_found` passes. It should name the reason.
- `ManyCardsTest` no longer bounds a slow restart's dials, and ends the delay before it judges.
- `OpenBugsTest` drops the smaller side's expected failure. Its successor restarts no floodfill, so that case has no test.

**Changed behaviour:** in `OutcomesTest`, a message to an address that nobody hosts fails near its deadline, and no longer after one lookup. `SlowRoutersTest` moves its expected failure to 2.7 s, and no passing test takes over 1.8 to 2.6 s.
