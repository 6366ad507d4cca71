# Changed tests of hosts and administrators, after the move onto the store

2027-01-08. Written by the author of the change. Nobody else has checked it yet.

[The decision](../decisions/newsroom-on-the-store.md) removes `adopt`, forks, permits, doubted hosts, `remove-host` and newsrooms with one host. Where a test keeps its name, `remove-host` and `add-host` have become `replace-host`,
`--abandon` has become `--accept-loss`, and two receipts have become `confirm`, which also needs both hosts to serve.

## Kept, with another outcome

| test | the change |
| --- | --- |
| `aSpareFolderDoesNotBringBackAJournalistWhateverItsNumber`, `startingAHostFromASpareFolder…`, `aHiringThatAForcedSpareDropsIsNoticed` | `publish` no longer refuses: it joins both copies' changes. The journalists must come out the same, and the hiring is now kept |
| `aSpareFolderThatRemovesOneJournalist…` | Runs with an old and an empty disk. The spare's removal must hold too |
| `adoptRemovesAJournalistWhomTheOtherCopyGaveANewKey` | **Weaker.** `publish` names the new desk and says to remove it again; `adopt` removed it by itself. A dismissal is final, so it is not inferred from a name |
| `norDoesItKeepMailForLonger…`, `aRenewalInTheOtherCopyDoesNotUndo…` | The spare's renewal is refused. The retention must stay the same |
| `aForcedSpareHidesNoReply…`, `anOldSpareThatShortens…`, `norIfItWasSignedLong…`, `norIfTheShorteningRanOut…`, `norDoesItForget…` | The spare gets its way by following `publish`'s advice. The same replies must be found |
| `anAdoptionDoesNotBringBackARetention…` | Asserts that the corrected renewal reaches no host |
| `twoSilentHostsAreNotBothTakenToBeDead`, `aSilentHostIsNotDroppedWithTheLastCopyOfATip` | The newsroom closes, and is opened by `--accept-loss` once the old hosts are back. The same mail must arrive |
| `aHostileHostCannotHastenARemoval` | No host may be shown a seating before its host starts |
| `aHostIsNotUsedBeforeTheTimeAtWhichItIsSaidToBeAdded` | Seatings have no time. A host that was added under a date ten years ahead must work, and be replaceable |
| `aSilentHostThatTheOthersHaveForgottenIsNotDropped` | A third host cannot serve before both others know it, so it cannot be forgotten in that way. The test shows that, and that the tip is then found |
| `aRemovedHostDoesNotAdvise…`, `aHostSaysThatItWasRemoved…`, `aSeizedHost…`, `everyHostIsReplaced…`, `aHostThatAnswersIsNotDropped…`, `newHostsCanBeStarted…`, `aHostFollowsARoster…`, `anOldDiskRestoresNothing…` | Three hosts, and today's sentences |
| `anEmptyHostIsNotTrustedUntil…`, `anEmptyHostThatIsAlone…` | One host's answer is never a read. The first now has a third host, and the second is refused where it was warned |
| `aHostThatCannotEraseWhatHasExpired…` | The file that will not go is a tip's own, on day 32 |
| `DuplicatedHostTest` | The older machine is unseated by the newer one's run, and not by its router. `orBeforeEitherMachineHasNoticedTheOther` passes: the tip is not confirmed. In `itsHostSignsForNothing…` one host's answer is no longer enough to seal a tip, so that tip must be refused and never arrive, where it had one receipt |
| `DamagedHostTest` | The same damage in the store's tables. "The only host" is the only one of two whose disk is not empty. `size` takes the place of the column `chunks`. `aHostCatchesUpThoughDamageGaveTwoRowsOnePosition` damages the index, since a position is now the row's own key |
| `theOnlyHostDoesNotSayThatItHasCaughtUpWithoutItsMail`, `adoptKeepsAHostThatWasAddedBefore…`, `norThroughAHigherRoster…` | They were expected to fail, and pass. The first has two hosts |
| `theAdviceOnASixthHostMakesRoomForIt` | A fourth |
| `thePackagesRunARouterOnTheirOwnJava`, `setUpANewsroom` | Two hosts for one, and three for two. The second host is given a list of routers |

## Merged into another

| tests | now |
| --- | --- |
| `aHostWithAnOldDiskDoesNotVouchForASpareFolder`, `norDoesOneWhoseDiskIsOlder…`, `evenAForcedSpareFolderUndoesNoChange…` | `aSpareFolderThatRemovesOneJournalistDoesNotBringBackAnother` |
| `twoSilentHostsAreNotDroppedOneAtATime`, `startingTheirSuccessorsDropsNoHosts`, `abandoningNeverDropsBothHosts…`, `abandoningADeadHostDoesNotDrop…` | `twoSilentHostsAreNotBothTakenToBeDead` and `everyHostIsReplacedOnlyOnce…` |
| `aSilentHostIsNotDroppedWithATipThatOnlyItSignedFor`, `theRosterInANewHostsKey…`, `norByStartingItsSuccessor`, `abandoningDoesNotDropAHostOfAnotherVersion` | `aSilentHostIsNotDroppedWithTheLastCopyOfATip`, `aHostThatWasOnlyPaused…`: a former host is copied from whenever it answers |
| `norIfThatHostStaysAway`, `norIfItsDiskNamesAnotherHost…` | `itIsNotBelievedBeforeAHostThatItHasForgottenCanCall` |
| `norIfTheOtherCopyRenewedItByAddingAHost`, `norAfterAnAdoptionOfARosterThatExpiresSooner`, `noRosterOfAFoldersOwnPast…`, `norIsItPublishedAsAStep…` | `RosterTest`'s two on renewals, and `oneThatForgetsALongerRetention…` |
| `aRosterOfVersion2IsReadAndWritten…`, `aRosterWithAChangeThatVersion3Lacks…` | `rostersAndHostKeysOfEveryVersionAreRead`. Nothing writes them |
| The other tests of rosters of version 2 in `ForksTest` and `AdministrationTest` | `aRemovalOutlastsACopyThatOutnumberedItUnderVersion2` and `norThroughAHigherRoster…`: no such roster is merged, and only the hosts' own is migrated |
| The tests of adopted hosts' numbers | `anAdoptedHostWhoseNumberIsTaken…` and `aHostKeepsItsNumber…`: the number is signed in the seating |

`FlippedBitTest`, `SalvageTest` and `LargeStoreTest` have moved to the module `store`.

## Dropped with what they tested

- **The only host's wait and its permit:** `theOnlyHostAsksForPublishAtOnce…`, `alsoWhileAHostThatWasRemovedStillAnswers`, `theOnlyHostIsReadAgain…`, `publishGivesItTheLaterRoster…`, `theOnlyHostIsBelievedAndStops…`. See `aNewsroomHasTwoOrThreeHosts` and `anOnlyHostIsGivenASecond`.
- **Permits and steps:** `aPermitHoldsOnly…`, `aFileWithNoPermits…`, `aMoveWhoseSteps…`, `hostsThatHaveOnlyTheirKeys…`, `butNoneThatNames…`, `norCanThatBeForced…`, `aRosterThatCouldHideAFork…` and its two followers, and the other tests of `adopt`.
- **The roster in a host's key:** `norCanANewHostWithTheRosterInItsKey`, `aNewHostsKeyGives…`, `aNewHostDoesNotGiveItsRoster…`, `aRemovalInTheKeyOfASpare…`, `aHostThatKeepsShowingARivalRoster…`. A key has seatings only. **One guard is gone with them:** a new host takes its seat when it starts, without a `publish`. The former holder is then copied from.
- **Doubted hosts:** `aHostThatMayHaveBeenRemoved…` and its three followers.
- **The router's fence:** `aDeskIsWarnedIfAnotherDiskIsLostBeforeThat`, `soItIsHoweverLong…`. Their outcome is that of `orADeskIsWarnedIfTheNewOneHadNoTimeToCopyIt`.
