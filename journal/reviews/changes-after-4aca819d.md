# A second reading of the changes after `4aca819d`

2027-01-08. The reader is a model, and wrote none of that code. It had half an hour. A verdict is by reading, unless it names a test. Nobody has checked the reader's own cures.

## Faults

| what | shown by | state |
| --- | --- | --- |
| A published lease set shows that a transfer has begun. So anybody with an invitation can date a tip with files, by lookups alone | `WatchedAddressTest` | [Open](../bugs/leases-date-a-transfer.md) |
| A desk of format 1 with a damaged header was mended as today's version, and then no release could open it | `DamagedOldDeskTest` | Fixed: its records decide too |
| A byte stream's opening credit fell with each other connection, so any caller could see when a site had visitors: 1,114,112 bytes alone, and 531,456 beside three | `theCreditThatAVisitorIsGivenDoesNotShowWhetherOthersAreConnected` | Fixed: only the caller gives it. Uploads begin with the small window again, which was not timed. A SAM session's peers can still count its other calls |
| A failed message that one mail host has kept appears later, and displaces its resend under another label | two cases of `HostedMailTest` | [Since fixed](../bugs/one-hosts-copy-appears-later.md) |
| After an error between a host's two commits, the next batch gave a receipt for a row that was then erased | `aRecordThatAnErrorHasLeftProvisionalIsNoGroundForAReceipt` | Fixed |
| On a slow line, a lease was taken for live until a second too late (promise 3) | `aLeaseIsJudgedByTheLatestTimeThatItMayBe` | Fixed |

**The late batch.** The stalled disk may be called fixed. The bug's second way may not. "A message is handed over to a mailbox when a disk first has it" weakened promise 1, by making that way legal. The sentence is gone, and the promise names the bug.

## Smaller points

The first two have since been mended. The others have been neither tested nor mended.

- An ACK's loan shows a fast sender how much others have on loan from the same destination.
- A revoked token can still write notes and keys, up to four times its quota and 64 MiB. Revoking stops mail, and not the use of the disks.
- A hostile host that answers alone can say that it has restarted. The source then reads the milder warning, which says that the tip will be held back.
- Relays that report queues put off a destination's own sample of relays, so it draws from its router's for longer.
- [The old disk's bug](../bugs/old-disk-revives-an-expired-tip.md) is fixed for three hosts. With two, it is left if both restart together, one from an old disk, after every journalist who had the tip has left. No vote can decide that, and keeping the tip is the right side to err on.
  The cure can lose an unfetched, overdue tip after two faults, as its file says.

**Read, and nothing found:** moving mail once, scans without bodies, combined writes, colleagues' erasures, `BoxSearch`, the rest of format 1, short renewals (the owner's signature and the reader's check are unchanged), aliases, deadlines on slow lines, the kernel's key, dead cards, the last floodfill, AES on links,
the early SOCKS reply, the monthly cap (accepted reservations are a floor), `TableJudge`, admission and patient replies. Wide tunnels draw no guard, and the threat model has their further middle hops.
**Not read:** gossip by ids, most of the scheduler and of `CongestionWindow`, wide tunnels' credit at relays, the bridge, sockets, bundles and the PDF check.

## Changed tests

The reader compared every hunk that removes a line of a Java test or fixture, up to the commit "Put the pacing tests' heap back, since links have their memory again". Tests that were deleted whole were judged by their list. Those that are not named here are as strict as before, or stricter.

| test | verdict |
| --- | --- |
| `CrowdTest.aFloodThatHoldsTheShareLow…` | **Its workload was moved to make it pass**, but only its premise had failed. Restored beside it as `norDoesOneWhoseAnswersTheLineJustCarries`: on the old line every sender is served |
| `nobodyFetchesAThreadThatANewcomerHasDeleted` | Asks less, and rightly: the old assertion required the loss of a tip that nobody had read. Its name now says too much |
| `FewRelaysTest.aRestartedDestinationIsReachedInTime` | Accepts one `peer_restarted`, within the same 45 s. Promises 1 and 3 allow that outcome, and the other checks of promise 4 repeat their probes too. Weaker, and accepted |
| `StreamAdmissionTest`: `retriesForOnePeer…`, `aDestinationThatStarts…`, `underOverloadAPeer…` | **Weaker, as their author says, and not restored.** No test has a destination that starts amid a real queue. `aStreamThatARestartEnded…` also waits 8 s for 3, which was not listed |
| `TransferPacingTest` | **Timings were moved.** After one report a long message is held back, where it was accepted, and one case waits 60 s for 30. `aMessageThatWasAccepted…` has another order of events than the test that showed its bug |
| `LoadTest.moreNewStreams…` | **Weaker.** It counts over all messages accepted after 50 s, and not over the last hundred offered. The limit of 50 is the same |
| `ReportedQueuesTest`'s surges, the other cases of `LoadTest` | Wait for room, within the same time. Accepted, since the socket does so too |
| `twoTunnelsThatReportQueues…` | **Weaker**: it no longer shows that streams start. `ReportedQueuesTest` has lying relays in a whole network |
| `SourceAddressTest`, `ProxiedRpcTest`, `SafeRouteTest` | Other cards and ranks, since the bound of the roles moved. The assertions are the same. **That hides a cost**: three cards are all far ends one time in 27, where it was one in 64 |
| `SecondRoleTest` | The old steps stay, as an expected failure. Sound |
| `MigrationTest`, `FormatOneTest`, `UpgradedDeskTest` | Wait for the hosts' imports, which is an event. Sound, but none now publishes during an import |
| `PacingTest` | Was given a larger heap to make it pass. That is reverted, and the links were mended instead |
| `scenarios/tenfold.json` | Its seed and workload were replaced, and are restored |
| T57 and its stories | Ask less than at `4aca819d`, and more than at `179b17f6`. Accepted: the warning names the risk, consent is needed, and replies, erasures and the saved roster still need two hosts |

## The checkers, from `179b17f6` to `4aca819d`

| check | verdict |
| --- | --- |
| T19 | **Asks less.** With one of three hosts down and another restarted, a tip had to be confirmed, and now need only be on two disks. The product no longer passes the old claim, and [that bug](../bugs/one-dead-host-stops-reading.md) says so. Not restored, so "T19 kept" means less than it did |
| T54 | **Asks less.** Its stories had a liar among two hosts, and now have one among three. With two, the liar may stop mail, and must only not hide it. Not restored. Three other stories also went from two hosts to three: `run_this_again`, `sent_again_after_another_tip` and `a_full_host_heeds_a_removal` |
| R8 | Rightly ignores a slow disk at a hosted mailbox's own router. But nothing took its place, so **no rule judges lateness at hosts** |
| R35 | Sound. A router that was not killed in a write is dated as dead from its real kill |
| R59 | Sound. `[::1]` is loopback |
| R38 to R43, R13 | A mailbox's refusal counts as an answer while its group may be closed. That asks less, and `docs/promises.md` says so |
| R4, R30 | Stricter: a lost disk is no longer an excuse |
