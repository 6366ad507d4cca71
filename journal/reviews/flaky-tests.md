# Tests that could fail now and then

A whole run of the checks had failed for one such test, so the newsroom's tests were run many times each, up to 100 at once on five cores. In most runs a private copy of the fakes held up
threads at random, for up to 150 ms, and keys were not stretched. The faults were all the tests' own. No assertion has changed.

| test | cause | cure | failures before, and after |
| --- | --- | --- | --- |
| two in `DeskSafetyTest`, three in `SendingAgainTest` | A request that was sent into a cut arrived after the cut had healed, if its thread ran late. One test that is expected to fail then passed. | `FakeTransports` shows a call to the tap under which it was sent too, and drops that of a task that has been stopped. | 24 of 200 with only the first half of the cure, 0 of 300 |
| `LossWarningTest.anOldDiskThatHasForgotten…` | An answer crossed a cut that began after its request had arrived, and carried a later roster. | A new tap also sees the calls that are yet to be answered. | 8 of 1,100, 0 of 1,000 |
| `SpareFolderTest.norAfterAnAdoptionOfARoster…` | Two renewals that are signed in the same millisecond are one change. | It waits for the next millisecond. | 10 of 10 with a coarse clock; once without |
| `UploadTest.aReceiptFromOneHost…`, `SendingAgainTest.anEqualTipIsNewOnceTheFirst…` | The fakes' short timeouts gave a host that had been silent 100 ms to answer. | That one step has the product's own 2 s. | 35 of 100, 0 of 100 |
| `SendingAgainTest.filesThatWereLost…` | The call to the other host set off the loss of the disk, which could then come after the letter was stored. | Only the call to that host does. | 12 of 30, 0 of 30 |
| `SendingAgainTest.theFilesOfAReply…` | It counted the receipts of two empty hosts before they had heard from each other. | It waits until they have. | 6 of 30, 0 of 30 |
| `MailboxesTest` | It used a store while the disk's thread was retracting what a crash might have left, and so lost its own batch. | It waits for that job. | 8 of 435, 0 of 440 |
| `DamagedVaultTest` | Its vault had a random key, which [once found a bug](../bugs/wrong-length-blocks-salvage.md). | The key is seeded, and `-Dhollowmere.seed` gives others. | None on 41 seeds |
| users of `FreePorts` | Two test processes, or one and an audit, could start at the same port. | Each process claims a block. | Found by reading |

The counts are from runs in which the race was made wider on purpose.

**What remains.** These tests still run real threads against timeouts of 4 s and 12 s, and a third host gets 100 ms once two have answered. A machine that stalls for that long can fail them.
`JunkTest.junkThatIsDeletedWhileADeskFetchesIt…` makes hundreds of calls within 12 s, and failed whenever the added delays used that up, but never without them.

**Second reading.** Someone who wrote none of these changes read them, and broke the product under those that were given more time or another fault. Each still failed.
With its wait, `theFilesOfAReply…` never meets hosts that are still recovering, as it did in a slow run. `soTheyAreIfTheEmptyHostsHaveYetToHearFromEachOther` now always does, and fails if a desk with one receipt does not send the files again.
`DamagedVaultTest` tries as many bits as before, but new keys only under `scripts/seeds`.

**A second reading** of every test that changed from 6c279b24 to 7c9ed3b5 found none loosened to hide a fault. These are weaker than they were:

- `DamagedVaultTest` uses one key unless it is given a seed.
- `FakeTransports` drops the calls of an interrupted thread, so it would hide a stopped task that keeps sending.
- `FakeNewsroom.awaitCaughtUp` and `listingAt` count as a peer's reading, so tests that use them cannot show a host that waits for a peer which never calls.

## Three that failed once each on 2027-01-08

- The audit's R21: the harness cancelled a connection that it was still making, and blamed the router. A second reader found the mend as strict.
- `MailHostsIT` sent to a reopened mailbox after one lookup, which may give the last run's leases for 30 s. It got `peer_restarted`, as documented. It now waits for a ping.
- `AbandonedStreamTest.norCanASiteThatStopsReadingAnUpload` needs an upload whose end lies behind full buffers. Since windows open faster, the site's window and kernel can take all of its 16 MiB.
  A trace showed the stream ending normally, and getting a slow reader's two hours, as any such upload does. The first guess was that the browser left too early, and letting it stay until it is refused made the test fail every time. The upload is now 128 MiB.

The last two keep their assertions and limits.

## After bac96f4a

    Findings: K91

All ran on full cores, beside other tests and networks.

| test | runs | failed |
| --- | --- | --- |
| [`MailHostsIT`](../bugs/newer-record-thrown-away.md) | 30 | 0 |
| [`AbandonedStreamTest`](../bugs/test-clock-outran-the-kernel.md), with packets dropped on loopback | 30 | 0 |
| [`MailboxesTest.norTheReaderThatCameBeforeIt`](../bugs/test-held-no-loader.md) | 240 | 0 |
| [`HiddenServerTest.soTheyDoIfItsListNamesMostRelays`](../bugs/restart-draws-a-guard.md) | 300 seeds | 0, but the leak was real |
| `LoadTest.overloadNeitherCollapsesNorLasts` | 30 seeds | [14](../bugs/narrow-gateways-are-underused.md) |
| `RouterLoopTest` | 30 | 0 |
| the newsroom's `JunkTest`, `DeskSafetyTest`, `SendingAgainTest` and `HostFaultsTest` | 34 | 0 |

`HostedMailTest.aLateMessageThatCannotBeDeletedAtOnce…` failed in one whole check. Its fixture moves the clock at the mailbox's next call. By reading, that was the *last* write reaching its third host late, so the message was late before it was written, and nothing had to be taken back.
The clock now moves only once the store has looked at the deadline. No assertion changed.
