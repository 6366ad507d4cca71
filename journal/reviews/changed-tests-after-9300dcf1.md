# Existing tests, models and rules that changed since 9300dcf1

Read up to 74be81d3, from the diffs, by a reader who wrote none of them. The tests were not run for this. Tests that were only added are left out.

| test | change | verdict |
| --- | --- | --- |
| `LoadTest.aFullWindowRefusesAndThenSaysWhenThereIsRoom` | 35bc9aed lowered a new stream's 4,096 messages to 512. That was looser, and failed readers who acknowledge late or in batches. 60e5aff2 put it back | As strict again. `SteadyReaderTest`, which came with that change, is now expected to fail, and its bug is open |
| The newsroom's `Judge`, on a warning of loss | Beside a hostile host, a full check counts only if it warned. A desk with no full check is now judged from the founding | **Looser** beside a liar, stricter otherwise. Rightly changed: the warning no longer dates the break, and its entry says so |
| `MailModel`, "lost" | An old ack may erase a later stream with its label: at the router that used it again, or anywhere if the first use is forgotten | **Looser** as a rule, for the open bug `old-ack-names-a-reused-label`. The old stories never sent such an ack, so no case that was judged is let off |
| `MailModel`, the rest | The exception for a passed-over copy is gone. New rules "not under its label" and "refused". Mail is owed only until its receipt's date | Stricter. The date is right, now that stories last weeks |
| `MailSearchTest`'s drawn story, `MailRouter` | Real mailboxes, 150 steps for 120, moves, full disks and expiry. Long pauses are 1 step in 40, for 1 in 15. After a revocation the last emptying uses a fresh token | Stricter on the whole, but **looser** in one point: it no longer requires that a revoked token can empty its mailbox. `HostedMailTest` still has fixed cases of that |
| `MailSearchTest.storiesThatOnceFailed` | Seeds 112 and 358 give way to five others | Rightly changed, since a seed now tells another story. But those two faults are no longer pinned here |
| `verify/models/repeats.pml` | Rewritten for ballots at three hosts. It asserts that all runs agree on the shown copy | Rightly changed with the design, but **narrower**: erasing, and a copy that is taken back, have left the model, and so has "the copy with a receipt stays" |
| `HostedMailTest.oldTombstonesGoAndAnOlderDiskStillBringsNothingBack` | Under 14 records at a host, for under 10 | **Looser** by four, for new kinds of record. It would still see twenty tombstones |
| `HostedMailTest.aLargeMailboxTakesMailBefore…` | At most 6 writes before a receipt, for 3 | **Looser**: the stated cost of the signed list. Still only writes |
| `InboxTest.noLineOfASourceWrapsWhenItsTranscriptIsPrinted` | No longer expected to fail. Lines that begin "Thread " may pass 80 columns, and the forged line must be indented | Rightly changed: that is the desk's own heading |
| `HalvedNetworkTest` | One expected failure becomes a passing test (at most 3 desks refused) and an expected failure (none, in 20 draws). Now tagged slow | As strict: the old claim stays, and stays open |
| `RouteSelectorTest.aLaterMessageCosts…` | Renamed. The peer sends exactly 2 datagrams, for 1 | Rightly changed: an END is now confirmed |
| `DropStoriesTest.norByAnAckOfALaterMessageOnTheRepeatsStream` | The message behind the resend is shown only once there is room, and the ack comes after that | Rightly changed with the design, but **looser**: that message waits on full hosts, and the ack is no longer tried while they are full |
| `DropStoriesTest.aResendByAddressDoesNotTakeThePlace…` | Uses helpers, and no longer pins by hand | As strict |
| `HostedMailTest.aCopyThatAnotherRouterHid…` | No longer expected to fail. The twin sees two exact texts, where it saw one message | Stricter, and rightly changed |
| `HostedMailTest.norAfterARestart`, `MailSearchTest.aHostThatSignsForAMessage…`, `ShownContentTest.textBehindAWhiteShapeIsAskedAbout` | No longer expected to fail | Stricter |
| `HostedMailTest.setErasingFails` | Cuts voids, and not signed lists of the same version | Rightly changed |
| `HostedMailTest.mailThatOutgrowsTheMemoryIsAllShownInOrder` | Sends no ack when nothing is read, where it sent one that had to erase nothing | As strict on order. That empty ack is no longer tried |
| `Mail.read`, and one test of labels in `HostedMailTest` | Tell the store what was shown, as the real cursor does | Rightly changed |
| `LoadTest`, three tests of new streams | Two require acceptance at once. The third counts its 52 s from the offer | Stricter |
| `FewRelaysTest.aRestartedDestinationIsReachedInTime` | Its body is a helper, with the same assertions | As strict |
| `WriterTest.aHostThatIsKilledBefore…`, `MailRecordTarget` | Also with a damaged file. Two more kinds of record | Stricter |
| Harness, R38 to R43 and R63 | A restart loses its 1 s of margin. A refusal no longer ends the probes, and the receipt is judged too | Stricter |
| Harness, R79 | Expiry is judged, in a plan that must be named | Stricter |
| Harness, `launcher.py` | The new plan `short` exits 0 where there is no namespace, and `check` prints that it was skipped | As strict for every older plan |
| `RouteRequestTest`, `GuardSetTest`, `PathAttackTest` | Pass a build's hops. The last two pass none | As strict. But so `PathAttackTest` never meets the new excuse for a guard's failures |
| `TerminalTextTest`, `MailboxesTest`, `SimulatedChat`, `ChatTarget`, `FakeDrops`, `Owner`, `Sender`, `World`, `SimDisk` | Follow moved code and new arguments | As strict |
| `AllowedUsersIT`, `local_users.py` | A stranger's datagram with a long ID must be dropped too | Stricter |
| `GroupFolderTest`, `InvitedReadersTest`, `WatchersTest` | Shared helpers and a new argument | As strict |
| `UnfetchedMailTest.withoutRoomTheOldest…`, and `OverdueTipTest.junkThatWasSealedToNobody…` | The administrator must release overdue tips before full hosts erase them | Rightly changed: T56 now promises more. The cost is that junk no longer goes by itself |
| `UnfetchedMailTest.aFloodDoesNotEndItsGrace` and `aDeletedTipDoesNotPassForIt…` | No longer expected to fail | Stricter |
| `MailHostsIT`, `LossWarningTest` | More assertions: on an old folder's `status`, and on what a source is told | Stricter |
| The newsroom's search | A new rule, `GRACE` | Stricter |
| Harness, the plan `upgrade` | Renews where there is nothing to migrate, so that it can start from bac96f4a | As strict |
