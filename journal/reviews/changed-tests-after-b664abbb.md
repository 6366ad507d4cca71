# The tests that changed after `b664abbb`

Read up to `a99cda13` by a model that wrote none of the changes. Tests that were only added are not listed. A verdict comes from reading, unless it tells of a run.

| test or promise | change | verdict |
| --- | --- | --- |
| `DamagedPicturesTest`, the JPEG 2000 picture | It is no longer expected to fail, and has 300 s where it had 10 | **Weaker in time**, though it now also asserts the verdict and tries a PDF. In one run its two cases took 5.4 and 5.7 s, so the old limit could be put back. **Afterwards,** its author put the 10 s back as CPU time, in `EndlessDecodingTest`, since a busy machine had stretched 5 s to 25 by the clock. Nobody else has read that |
| promise 5 | It assumes that a tunnel's owner has not waived its reservation | **Narrower**: the check no longer sees what a gateway then refuses. The refusal is explicit, and at the owner's word. It is [on record](weakened-promises.md#since-b664abbb) |
| `FileNamesTest.aNameOfAnyLengthIsDealtWith` | It bounds bytes, and not characters | **Another model's verdict:** accepted once it had a lower bound |
| `LinkageCheck`, `AbsenceCheck`, `CheckerTest` | Fewer excuses, which are counted. Pairs are sought at any size | Stricter |
| `ExplorerTest`, `HostingRangesTest`, `SimulationTest` | They look past four kinds of violation | As strict: the old checker excused all four |
| `CollapseCheck` | A slow thread is no fault | As strict: the new event excuses nothing |
| `PlantedFaultsTest` | "rough" need not have a case of `absence`. A fifth run must | As strict, though that run has no kills |
| `AliasReplicasTest` | The same ratio over 610 s, not 96 | Rightly changed: each window now spans a tunnel's life |
| `SilenceTest` | It counts a router's own packets at the router | As strict: the same times |
| `NeighboursTest` | Destinations may share `LineAccount` | Looser by design, and [listed as a leak](../../docs/threats/traffic.md), as the test demands |
| `SlowRoutersTest`, `ScratchTest` | More steps | Stricter. The first is still expected to fail |
| `OverloadedAddressTest`, `FewHostsTest` | An expected failure in each must now pass | Stricter. Each has a new one, for a harder case |
| `HostedStorageTest` | An open feed must give a failed parcel too | Rightly changed: it asserted a bug |
| `MailModel` | One stream under a label. A new excuse, `FORGETS_LABELS` | Stricter in the old stories, which do not have the excuse |
| `HostedMailTest`, `HostFaultsTest`, `newsroom_pages.py`, `EmbeddedRouterIT` | They wait for the write, state or event that they mean | As strict |
| T20, T57, T64, their stories, `OneHostTest` and its kin, the newsroom's `Judge` | Consent no longer sends a tip on one host's word | Rightly changed: T57 is stronger, and T20 narrower to match. T64's provisional tip had lost its story on real processes, and has a new one |
| `OverdueTipTest` | A key goes after weekly failed checks, and not after two | Rightly changed: it asserted a bug. The limit is still day 410 |
| `DeletionTest`, the newsroom's `JunkTest`, `DamagedHostTest` | They allow for the receipt mark | As strict: the counts are exact |
| `LibrariesIT.aMistakeFailsOnlyItsOwnMessage` | Most of it has moved to `ContractIT` | Stricter: it has four clients |
| `ShareTest` | Scripted senders confirm the end | Rightly changed: it follows the protocol |
| `MailStoreTest`, `OldRecordsTest`, `ChatStory`, `SharedMachineIT`, `MailboxBindingTest`, the fixtures and fuzz targets | New versions, signatures and set-up | As strict |

## What is only in the history

The work on [lookups without verdicts](../decisions/silence-proves-nothing.md) is not in the tree. As read at `242bdffb`, **its tests are weaker**. Cases that forbade `not_found` while trouble lasted now send only patient messages, and end the trouble early, and `AbsenceCheck` judges no caller who waits briefly.
In a run with such callers and the trouble left in place, seven of `FalseDenialTest`'s twelve cases got `not_found` for an online address. Four of those forbade it at `b664abbb`. `f53af4eb` keeps that on record there.

## Not read

New files of tests and scenarios, except `ContractIT` and `OpenBugsTest`; the changes to the lab's `bench` and its readers of scenarios; the commits of that unfinished work after `242bdffb`; and the product, except where a verdict needed it. No suite or plan of the harness was run.
