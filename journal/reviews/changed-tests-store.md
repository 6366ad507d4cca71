# Tests that changed with the store's engine and the fault search

Nobody else has checked this list yet.

## Moved from `newsroom.host` to `store.disk`, under the same names

They use sample records, not letters, and open the disk again after damage, as a host does.

| test | change | why |
| --- | --- | --- |
| `FlippedBitTest` | No directory among the records, and no proofs | The directory is ordinary records now. `DamagedHostTest` has the proofs |
| `theKeyOfAnotherNewsroomErasesNothing` | The second case spoils the disk's label, where it left out the directory | The label says whose a disk is |
| `theDirectoryOfALaterVersionIsNotErased` | Any record of a later version, in a file that needs a salvage | Only a salvage judges stored records |
| `nothingIsWrittenToADamagedFileUntilASalvageSucceeds` | **Weaker:** it no longer reads from the damaged file meanwhile | A disk that cannot be mended is closed, and the other two hosts serve |
| `itOpensBeforeItsWholeFileHasBeenRead` | No longer expected to fail. It also asks the host while the check is held open | Fixed |

## The newsroom's search

The seeds draw the same steps, but for two more lies. `ChangeHosts` replaces a host where it removed one, and `--abandon` has become `--accept-loss`.

| rule or test | change | why |
| --- | --- | --- |
| `RECEIPT` | "On two disks" is checked as two copies | New sentence |
| `READERS` | A provisional tip needs a warning, where it needed consent. Without consent its readers are checked as for any tip | A tip is now provisional also when one serving host vouches for the roster |
| `REASON`, sources | **Weaker:** a warning of a loss needs two breaks since the founding, not since the source's first tip | The sentence now gives the time of the break, and a source keeps no checkpoint |
| `REASON`, desks | **Weaker** beside a host that lies about restarts: since the founding, not since the last full check. A founding that a liar has spoilt excuses it | See [the decision](../decisions/one-replicated-store.md) |
| `RECOVERY` | **Weaker:** a hostile host in a group of two is replaced before the final checks. Two empty disks need `--accept-loss`. The advice to add a third host, and a replaced host's warnings, do not count | One answer is never a read, and empty hosts no longer say that they have caught up |
| `REPLACEABLE` | Judged when a replaced host says that it is drained, not when `publish` returns | That is now the signal to switch it off |
| `ERASED` | A desk that already has a letter does not count as fetching it again | Tombstones are fetched by the same request |
| `aSourceCanSendThroughAHostThatRestartedWhileTheOtherIsDown`, `aDeskReadsFromFullHostsThatHaveRestartedInTurn` | **Weaker:** three hosts, not two | A group of two needs both |
| `aFullHostThatHasSeenARemovalDoesNotOfferThatJournalist` | **Weaker:** three hosts. A host that cannot write at all no longer heeds a removal from memory | Any two hosts include one that has it, or `publish` says that it may not be in effect |
| `aHostWithAnOldDiskListsNoProvisionalTipToAJournalistWhoWasDismissed` | Three hosts, of which two have old disks | With one, the serving host shows the dismissal |
| `abandonDoesNotDropAHostThatAnswersWithTheLastCopyOfATip` | Asserts that the tip is read in the end, not that `publish` refuses | The replaced host is copied from |
| `publishingIsNotHeldUpByHostsThatHaveLostAnEarlierRemoval`, `twoEmptyHostsCannotSayThatAJournalistIsNotReady`, `anAdministratorIsNotToldThatHostsWithFullDisksCannotBeReached` | Other host numbers and sentences | |
| The two seeds of `two-stories-fail-the-search` | No longer expected to fail | |

## How often the new excuses apply

In seeds 1 to 1,000, before the last changes to the judge:

| counted apart | times |
| --- | --- |
| A hostile host was replaced before the final checks | 73 seeds |
| A hostile host spoilt the founding. That excuses every later false warning of a loss in the seed | 10 seeds |
| Lost disks had closed the newsroom. Besides the old sentences, that excuses "Too few hosts have caught up" and "have no list" | 44 failures |
| The administrator had to accept a loss in the end | 110 seeds |

Judging a source's warning from the founding is not counted.
