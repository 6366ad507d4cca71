# The tests that changed after `4498513b`

Read up to `1bcde5ab` by a model that wrote none of the changes. Tests that were only added are not listed, unless they changed again. A verdict comes from reading, unless it tells of a run.

## Tests and judges

| test or rule | change | verdict |
| --- | --- | --- |
| `BurstsTest.parallelDownloadsToANarrowLine` | Added, and then deleted | **Wrongly deleted, and restored** as an expected failure. It fails with no fault: of five accepted messages to a downlink of 1 Mbit/s, four arrive. [That bug](../bugs/narrow-line-resets-parallel-downloads.md) was listed as open, but its only test had 128 kbit/s |
| `BurstsTest.hundredsOfShortMessagesOnNewStreams` | 200 must arrive, where 250 had to | **Looser, with no reason given, and restored.** It passes with 250 |
| `MailSearchTest`, seed 506298 | From an expected failure to the stories that once failed | **[An open bug](../bugs/letter-comes-again-at-full-hosts.md) has lost its test.** The seed passes only by its timing, as that entry says. Mail as facts replaces that code |
| the slots' rule R78 | No exception for a lookup that joins a search | Stricter. The sample that was excused must now be caught. `slots short` passed in one run |
| `CollapseCheck` | In the search, messages to a router that is isolated behind NAT are not counted | Looser, and justified: the rule is about timeouts with no fault, and that router cannot be reached. The plan decides who is isolated, and not the product. A burst is no fault, so it excuses nothing |
| eight classes in `core.stream`, with `admitsSurges` | The first allowance for a peer is lifted | Rightly changed: they test what follows a surge, which must first be accepted. Run without the switch, 14 cases stop where a send is to be accepted, and one where squatters are to have 1,000 streams. None fails a later assertion. They no longer run with the shipped allowance, which `PeerAllowanceTest` and `BurstsTest` do |
| `SlotsTest` | `confirm` waits for room, within the same 5 s. One test first makes the slot known as fast | Rightly changed. The old file was run: two cases get `no_capacity`, and the third finds that the memory is not full. The time now includes the wait to be accepted |
| `LivenessTest.noLinkIsQuietForAWhileAfterANeighbourHasDied` | Deleted, for four others | Justified: it stated a mechanism that is gone, and no promise. After a lone death, a second one on an idle link is now found later |
| `LookupOrderTest` | Became `LookupQueueTest` | As strict on the order. The case of a waiter that stops asking is gone with the polling |
| `SeatTest`, a twin that starts after a break | It is named once it asks to catch up, and not at once | Rightly changed: the old one required the clock that hid a forgotten host. It calls `onHeard` itself, so it would not notice a twin that sent no `Join` |
| `StreamServerTest`, a reader behind callers who never acknowledge | The reader is a tenant, and the test is no longer expected to fail | **Narrower, and stricter in time**: the 4 s are gone, but a caller who is no tenant still waits. That is [a stated limit](../bugs/strangers-fill-a-drop.md) |
| the store's `Judge` | It counts what a split group loses | As strict: the same rules and excuses |
| `seats.pml` | `DOUBTS` has no clock | It follows `Doubts`, and no assertion changed |
| `StoreSearchTest`, `RegressionStoriesTest`, `SteadyReaderTest` | Three expected failures must now pass | Stricter |
| the harness's chat | It passes `--plain` | The same workload and rules. **But the default is now an encrypted file, which no plan kills or cuts off.** By hand, ten kills during the encryption of an old file lost nothing |
| the harness and four `*IT`s | `keys export --plain` | As strict: the same bytes as before |
| the prober, in `reach.py`, `BridgeIT` and the fuzzer | It sends a subprotocol, and not a cookie | As strict: that is where the hello now is |
| `BadInputIT.uselessBootstrapFile` | Status 2, not 1 | Rightly changed. The changelog has the break |
| `RecordingsTest`, `ArchivesTest`, `newsroom_pages.py` | More exact verdicts and words | As strict. The file is still held back |
| `ConversationSite` | It answers a `Problem`, where it broke the connection | A test must now look at the answer to notice one, as a page does |
| `./check`, `ModulesTest`, `PlatformRulesTest`, `TextTest`, the newsroom suite's sentences | They follow the new modules | As strict. `MailStories` has only moved, with its 26 tests |
| `PageTest`, `TunnelAdmissionTest`, `BuildBudgetTest`, `LatenessTest`, `SlowNeighboursTest`, `HopCreditTest`, `WindowTunerTest`, `CongestedRequestsTest`, `Machine`, `VirtualBridges`, the chat's and the mail's tests | New signatures | As strict: the same numbers and seeds |

## Mail as facts

Read on its branch, at `037a0e42`. The new models in `verify/models`, the new tests, `World`, `Owner`, `MailRouter` and the fuzzer's targets were not read.

| test or rule | change | verdict |
| --- | --- | --- |
| `MailModel`, new rules | Order in a drop, false gaps, steady names, and `not_delivered` | Stricter |
| `MailModel`, beside a liar | It excuses repeats, new names and a missing `again` | Looser, and justified: a loss is never excused, and the old search drew no liar. **The excuse lasts to the story's end**, so it would miss a repeat after the liar has gone, but for the last check that the mailbox empties. Without it, one of the 48 fixed stories fails: `evenIfAnotherRouterPinsThatCopyMeanwhile`, by a new name |
| `MailModel`, after full disks | A failed copy may be replaced. An ack under a reused label is not final | The first follows a stated change. **The second is looser than before.** Both last to the story's end, even if the disks had room. Without this excuse, the search's 19 tests without a liar still pass, so it could be narrower |
| `MailModel`, other | An ack under a reused label may be refused on more connections, and is not final after seven days. Expiry has 10 s of slack | Looser. A refusal is explicit, and no loss is excused but in those 10 s |
| `DropStoriesTest.aLateAckOfAllThatWasShown…` | From an expected failure. The last connection now acknowledges before it reads | **The story was changed, and the old one still fails**: the resend is shown. That is justified, since its reader has then passed the gap, and the other answer loses mail. So that bug is fixed in part, and the rest is a limit |
| `DropStoriesTest`, a lone letter | Its disks are full, but not past all writing. Its alternative is deleted | Justified. With the old disks it was run, and the ack fails openly |
| `DropStoriesTest`, seven stories of full hosts | Full disks, in place of a proxy that refused keys | As strict, and several now assert the whole result. With even the reserve used up, the first keyed message now waits too, where it was shown |
| `HostedMailTest`, `MailboxStoriesTest`, `MailStories`, and the models of closings | A failed message may be shown later. Tests of closings and voids are deleted | Rightly changed, with the contract. The replacements require that it comes once, and never after its ack |
| `HostedMailTest`, three tests of acks at another router | Their mail is stored at the present, and not after the ack | Rightly changed for an hour. **A minute was also what a router with a fast clock would write**, and only the search's wrong clocks now cover that |
| `HostedMailTest`, old tombstones | Under 20 records, not 14 | As strict: 18 are expected, and the tombstones would be twenty more |
| `MailStories.anAckRemovesNothing…`, `MailStoreTest.deletingInSteps…` | No second stream under the same label on one connection | Rightly changed: the socket now refuses that |
| `AckQueueTest` | It counts what is left in the file | As strict on the order of erasing. It no longer says what a reader is shown after a failed ack |

## Reviewers' scripts that export keys

`keys export` now refuses to write a bare key unasked, so these seven cannot tell as they are. They are to be run unchanged, with `HOLLOWMERE_KEYS_PASSPHRASE=x`:
`ack-at-other-router-is-ignored`, `acked-mail-shown-from-cache`, `again-is-missing-at-second-router`, `delete-at-old-router-shuts-drop`, `twins-erase-each-others-copy`, `twins-labels-collide` and `file-is-lost-between-two-machines`.

**That is as strict.** Each only hands the export to `keys import`, and none reads it. A sealed and a plain export of a mailbox with a reader were imported, and gave identical folders.
With the variable, all seven were clean at `4856a077`, once each. The first and the sixth were also run with it at `bac96f4a`, and still showed their bugs. Without it, the sixth says that it cannot tell, and is not counted as clean.

Five loads need the variable too: the faults of `stress`, and those of `core`, `store`, `connectors` and `operator`'s mail hosts. They were not run.

## Dead cards

**It is right that a source does not dial the upper half of its list.** A source that has dialled a possible far end refuses to call for ten minutes, since that relay could see both its address and the call. So dialling would mostly turn one failure into another, and show the address to one more relay.

Ten sources each had a list of seven dead cards and one live one, among ten real relays. Five joined, one found no safe way, and four never dialled the live card. Both messages say to get a newer list, and neither claims that every router is dead.

So the wrong answer is cured, and the outage is not: a source is shut out when the lower half of its list has gone. That needs a way to renew lists.

## The last changes

Read from `037a0e42` to `57242e10` by another model that wrote none of the changes. It ran nothing. **None of these was weakened without a reason.** The row on the large mailbox's first write tells of an earlier change that left a gap.

| test or rule | change | verdict |
| --- | --- | --- |
| `NewsroomSearchTest.aRenewalMayBeRefused…` | Its seed need no longer meet the refusal. Fixed steps must | As strict. The seed still runs, and must break no rule. The steps publish a spare with 30 days and then renew with 7, which is the case in the test's name. Both old assertions apply to them. They have no faults, so no test now requires the refusal amid a drawn story's |
| `DrawnPagesTest.aFadingGradient…` | From an expected failure that compared colours. The same PDF must now be held back | **Another demand, and justified**: a page that cannot be drawn faithfully is to be held back, and the changelog and the bug's entry say so. It adds a form that is no group, and the same pattern on the page, which must keep its colour. So holding back every gradient would fail. The drawing is not cured, and a source gets no cleaned copy of such a page from Chromium |
| `DrawnPagesTest.aPhotographOfAPage…` | Its PDF comes from shared methods | As strict: the same print and limits |
| `HostedMailTest.aLargeMailboxTakesMail…`, in `b6d8ccfa`, just before this range | It waits until three requests for the epoch have been seen, and then counts | As strict as just before: only puts, and three at most. The wait keeps out the third host's request, which may come after two hosts have answered |
| the same test, in `35b920d7` | It finds the epoch before it counts | **Narrower than before mail became facts, and not listed above.** The first write now needs the epoch, so the change has a reason. But the test once saw all that this write waits for, and would now pass if finding the epoch read the whole mailbox. The code asks only for short pages from about the present. The test already collects those requests, and should bound them before it clears them |
| `HostedMailTest`, in `9117baef` | Two places find the epoch before they cut hosts off | Rightly changed: without it, nothing would be written to the one host. No assertion changed |
| `verify/models/mail/search` | Seed 4388 runs before the others | Stricter for the model, which must hold on it too. No seed is dropped. The check of mutations is easier to pass, and rightly so: it asks for one story that fails without each safeguard. By its comment, no lower seed shows `GIVE_UP_IN_ANY_ORDER`, so the ordinary 3,000 would miss that mistake. A fixed story would outlast a change in the draws. If the seed stops showing it, the check fails |
| the rest of `verify/models/mail` | Types, and guards against `None` | As strict. No guard changes a case that the stories reach, and the random draws are the same |
| `BurstsTest` | 250 again, and the downloads are back | Restored with the numbers that they had. The downloads are expected to fail, for any exception |
| `MailSearchTest` | Seed 704318 is added | Stricter |

`DamagedPicturesTest`, `FileOptionsTest`, `ReadingTest`, `NewerSourceTest` and the rest of `DrawnPagesTest` only gained tests. The one of a damaged JPEG 2000 picture is expected to fail, for [a new bug](../bugs/damaged-jpeg-2000-hangs-the-cleaner.md).

## From `353d3c74`, and then from `fe39cb7e`

Read by a third model that wrote none of the changes. Of the range before `fe39cb7e`, it read only the first four rows.

| test or rule | change | verdict |
| --- | --- | --- |
| `HostedMailTest.aLargeMailboxTakesMail…` | At most three puts, after at most two pages of names | Stricter in the counts. **But it had lost the bound of 12 KiB on a page**, so two pages could have listed a whole mailbox. That is restored, and passes |
| `HostedStorageTest` | An ack has no label. Two tests are added | As strict: the same seeds and limits |
| `FactFormatTest` | Labels and acks lack the fields of unproven acks | Rightly changed, with the format. A new test requires that such an old ack does not count. None reads an old label that lists earlier uses |
| `PeerAllowanceTest` | Three tests are added | The others are unchanged |
| `HostedStorageTest.aStartDoesNotWait…` | It must now pass. Its hourly sweep is made by a run that has not listed yet | Rightly changed: the helper's own listing had taken the facts that a real run's sweep sees. The load, seed and 40 s are the same |
| `MailModel` | It judges the order across a resend | Stricter, since it skipped every keyed predecessor. Its allowance beside a liar lasts to the story's end, and does not ask that a host be silent |
| the same rule, after seed 3700014 | An original may come again late, once it has been shown and an ack lies behind its resend | **Looser than its first form, and justified**: that ack says that the reader has the message, so this is a repeat |
| the mail's random model | A ballot's listing is one call, not two | Fewer interleavings, but those of `FactStore.prepare`. Labels go after 8 days, as in the code |
| `RandomStoriesTest`, `verify/models/mail/search`, `browse_leaks.py`, `journey.js` | More cases | Stricter. The old cases draw as before |
| `MailSearchTest.main` | The shared runner | As strict: the same seeds and exit status |
| `bench` | Routers start by the launcher, with the cache that users have | Other conditions, and nearer to a user's. **Its storms before and after `03e2a0e4` do not compare the product alone** |
| `RenewalTest` | Half of the replicas need no longer be under 10 s old | **Looser, by design.** The 18 s for all stays, and a new test repeats a lost round before 21 s. On real processes, cuts of 6 to 14 s failed no message before or after |
| `HostileDiallerTest` | A frame in a deferrable packet is delivered as the turn ends, where it was dropped | Rightly changed, with the protocol. It still may not arrive before then |
| `DeferrableTest`, `ShortRenewalsTest`, `ThriftyPoolsTest`, the vectors | They state the new policies | Rightly changed. None is a promise or a fault test. The pools' test no longer counts 60 messages received |
| `LinkageCheck`, and three expected failures | It also judges links, and every record as it is given | Stricter. The old case keeps its excuse. A link is excused for a minute after its own router's restart too, which is [the open bug](../bugs/floodfill-links-address-and-record.md) |
| `PlantedFaultsTest` | A planted fault's method has a new name | As strict |
| the tests of mail, newsrooms, SOCKS and upgrades, and the fuzz targets | New signatures and places | As strict. `TypingTest`'s case of a host's key has moved to `MigrationTest` |

Two changes were proposed to judges.

- **A hung connection**, in a review's script, counted a reader whose peer was still reading the upload. That is no hang. A judge of standstills is as strict if it counts only bytes that an application has read, takes each direction that has bytes pending alone, and counts a connection that never ends.
- **A long list on a narrow line** was to pass if 100 dead addresses were accepted. **That is weaker, and was refused.** The best design misses all twelve live addresses in 1.2% of bursts. The product tries 120 to 300 of a possible 935, and so misses them in 28 to 61%.
