# The tests that changed after ca6302b1

A model that wrote none of the changes read them at 15300e78. For each it asked whether the old test was wrong, and whether the new one is as strict. Verdicts are by reading, unless a run is named. It ran no plan of the harness, and not Spin.

## Put back

| change | what was weaker | now |
| --- | --- | --- |
| `MailModel`: an ack does not count for a drop's letter that has expired | The old rule demanded a loss if some reader had been shown a gap. But the exception also covers stories with no gap, where the old rule was right, and held | Such a story passes at ca6302b1 and fails now. It is [an open bug](../bugs/late-ack-leaves-a-resend.md), with a test that is expected to fail. The model keeps its exception meanwhile |
| `DrawnMailStory` draws more | The five seeds of `storiesThatOnceFailed` told other stories | They make the old draws again, under today's model, and pass. A change in the product can still shift them, since it draws from the same source |
| `SlowLineTest`: the expected failure moved from 5.2 to 7.8 s | Nothing asked for 45 s at 5.2 any more | It asks for both. At 5.2 it passes on its own seed, but not on all, so that case cannot stand alone |

## As strict, or rightly changed

| change | verdict |
| --- | --- |
| The harness waits for its relays before it founds mail hosts | Right. With half of its low cards not yet started, a command [must refuse](../bugs/guards-of-a-forming-network.md). The wait has a limit and fails the run, and no fault, load or limit has changed. It also comes before the suites of newsrooms, drops and slots. So a call in a forming network is left to `FirstErrandTest` |
| The plan `full-hosts` | The old count was wrong: bac96f4a's promises say that a drop's `unknown` letter may be read. Only that is allowed, once and in its place. Names and order are stricter than a count, and the load is the same |
| Seed 40397 | The story was wrong. Two acks that are the same request cannot be judged differently. The new rule also leaves out a few harmless acks, where both connections were shown the same stream |
| The rest of `MailModel` | Stricter: holes, deletions, and fewer exceptions for labels |
| `office.py` has Writer count pages before it saves | Right. The case means a document of three pages, and the file sometimes said one. No expectation has changed. A count that is too low costs a source only a question. One that is too high, or absent, spares the question, so a header that no page shows would be sent. That is older than this change, and was not run |
| `state.py` listens on 7471 | Needed, since a hidden router now leaves 7470 |
| The simulator's sender gives up after 55 s, or sooner if late | As the daemon does, by the same functions. It concerns only messages that were never accepted |
| The newsroom's `Judge` | A warning that is dated after a source's first tip now needs two breaks since then |
| `seats.pml` | Stricter with `-DGOSSIP`, and the same without. That search is run only by hand |
| `FloodTest`, `LoadTest`, `StreamMemoryTest` open the whole window | That keeps their workloads. `FloodTest`'s five cases were also run with the usual window, after 750 ms more of calm talk, and passed |
| `OutputQueueTest.soDoFourteen` | It was wrong: to pass it, a router would fail streams whose readers had had no time to read. A newcomer can still be refused in the first 10 s. The case of mailboxes is still expected to fail |
| `HonestCellsTest` asks for one decline, not 60 | The wire has changed, and the second test follows it to three owners. No test shows that an owner's own builds end on that frame |
| `HostedMailTest`, on labels that are used again | The removed test demanded the rule that lost mail, and its twin was expected to fail. `MailStories` has the safe claim for both kinds of mailbox. The router's number is gone with its test |
| `mailOfTwoRunsKeepsItsOrder…` | The same claim, through a router. `HostedMailTest.aLargeMailboxTakesMail…` is below that layer, so nothing bounds the one listing that a receipt may now wait for |
| `SpoolTest`, for `MailStoreTest.aLargeMailboxTakesMail…` | Stricter: no byte of the file is read. It sets the 20 s of waiting to none |
| `DropStoriesTest.aMessageThatWasShownAtFullHosts…` | Right: the second message is now held back, and a reader acknowledges only what it was shown |
| `AllowedUsersIT` has `--allow-user '?'` | The old default let a stranger in. The new one is tested only by `AllowedUsersTest` |
| `AckQueueTest`, `MailStoreTest.keysExpire…` | One more record is written, and both are still exact |
| `ShownContentTest.andSoAreCellsBehindAPicture` | Its cell was in no table, which no sheet has. Calc's own files now show the same |
| `GroupFolderTest`, `SpareFolderTest`, `SilenceTest`, `FewRelaysTest`, `BridgeIT` | Stricter |
| `SurgeTest`, `UnusualHistoriesTest`, `DeadChoiceTest`, `PlantedFaultsTest`, the fixtures | Moved or adapted, with the same workloads and limits |
| `FalseDenialTest`, `RebuildStormTest`, `UnmeasuredLineTest`, `SteadyReaderTest`, `AllowedUsersTest` | No longer expected to fail, with the same claims |

The commits from there to ca2a24cd only add tests, and a detail to one line of the newsroom's log.
