# The tests of sources and desks that changed with the store

Written by the author of [the change](../decisions/newsroom-clients-on-the-store.md). Nobody else has checked it yet. Tests that were only added are not listed.

## The same story, in the new protocol

Most tests only name the store's requests now, through `Wire`. Three kinds of change apply to many.

| was | is | why | in |
| --- | --- | --- | --- |
| Two hosts, of which one is stopped or cut off, so that a letter gets one receipt | Three hosts: the same one is cut off, and the third answers readers but takes no mail (`Wire.leaveOneWriter`). The assertions are the same | Nothing is sealed on one host's word. This keeps the letter on exactly one host | `SendingAgainTest`; two of `UploadTest`; `aTipThatHadArrivedIsNeitherOfferedAgainNorDoubled`; `aReplyThatWasDeletedBeforeItsSecondReceiptIsNotOfferedAgain` |
| Two hosts, of which one is stopped, while the other is read | Three hosts, of which one is stopped | Nothing is read from one host | `TruthfulnessTest`, `HostileHostTest`, `DeskSafetyTest`, `RemovedJournalistTest`, `HiddenTipsTest` |
| Two disks are emptied, and `publish` opens the hosts again. A host is added, and another removed | The loss is accepted. A host is replaced | Those are the administrator's steps now | `LossWarningTest`, `SendingAgainTest`, `HiddenTipsTest` |

## Another outcome

| test | change | why |
| --- | --- | --- |
| `soDoesATipThatALaterVisitCouldNotSee` | Three hosts, so the first tip is confirmed. It passes, and also asserts that no doubt is shown | With two hosts, neither tip could now be sent. **A tip with one receipt is still only marked**, which another test asserts |
| `soIsASourceWhoHasDeletedTheFirstReplyOfThatNumber`, `aRecoveredThreadShowsThatAReplyIsMissing`, `norDoesReplacingADiskAfterThat`, `aDeskThatAnEarlierVersionMadeAndNeverOpenedIsNotWarned`, `evenIfTheHostsHaveLostItsPrekeysToo`, `evenIfItsSourceCouldNotSeeTheEarlierTip` | No longer expected to fail | Fixed |
| `aRemovedHostCannotReleaseAProvisionalTipToThem` | The same, with three hosts. It also asks the hosts directly, with the removed journalist's credential | Fixed |
| `butADiskThatSharedMailWithTheRemovedHostMeanwhileDoes`, `evenIfTheDeskHasCheckedSinceTheRemoval`, `orIfTheDiskBeforeItIsRestored` | The tip must be called "not yet confirmed", and no warning follows | It was confirmed and lost, so a warning was due. The old disk now confirms nothing |
| `anEmptyDiskConfirmsNothingWithARemovedHostEvenAfterARestart`, `norOnAMachineWhoseClockSays1970`, `aHostThatCopiedOnlyFromOneOtherDoesNotConfirmItsRoster` | The visit is refused, where it got one receipt or a warning | An empty disk is no second answer |
| `anAddedHostIsTakenToHaveLostADiskOnlyFromItsThirdDay` | On either day it counts only once it has heard from both others | The rule of the third day is gone. Stricter |
| `itCountsOnceItHasHeardFromEveryPeerEvenAfterARestart`, `aHostCatchesUpFromACaughtUpHostWhileAThirdIsDown` | The tip is "on two disks, not yet confirmed", where it was confirmed. The second test now also writes, reads and replies | **Less is promised**, since the restarted disk may be an old one. This is T19 |
| `aHostWithAnOldDiskIsNotTrustedUntilTheLostHostIsRemoved` | Three hosts. The third comes back, and the lost one is replaced | One host cannot be left as the whole newsroom |
| `aHostCannotHideARemovalDuringTheUploadWithoutAWarning`, `aWarningThatIsNewStopsOneTry` | The warning comes with one host down and another restarted | With only one answering, nothing is sent at all |
| `aHostThatShowsTheRosterOfItsTimeAloneIsNotBelieved` | The visit is refused, where it was warned | The same. Stricter |
| `receiptsFromRunsThatKeepChangingAreNotTwoCopies`, `aHostWhoseRunKeepsChangingDoesNotKeepTwoOthersFromCounting` | The host signs with a run that has ended | Runs are signed and ordered, so one that invents later ones ousts itself |
| `oneHostCannotRaiseIt` | Also with three hosts, and for a source | Stricter |
| `aTipSentBetweenTwoLostDisksDoesNotHideThatEarlierMailIsLost` and the four after it; `aSourceIsWarnedWhenOnlyTheReplyIsLost`; `norDoesACopyOfTheFolderFromThen` | The disks go back to snapshots, where they were emptied. A source's warning is matched by its words, since it has a time | Two empty disks close the newsroom, which hides nothing. Old disks are the harder case |
| `filesThatWereLostBeforeTheLetterWasStoredAreSentAgain`, `anUploadResumesAndArrivesOnceThoughTheHostWithItsLetterIsSilent` | The other two hosts can confirm the tip | There are three. The assertions on the desk are the same |
| `aTipThatMovesBetweenHostsDuringTheDesksLastFetchKeepsItsFiles` | The emptied hosts copy from both others | They cannot serve otherwise |
| `aHostHasNotCaughtUpUntilItHasTheFiles` | It no longer asserts that a source is told "there may be more" | The host has every letter. The desk's and the operator's warnings are asserted as before |
| `mailAndPrekeysAreErasedByTheirDatesAndAnOldRosterIsRefused` | The desk fetches the tip first. The key is tried on the ciphertext itself | A tip that no desk has fetched no longer expires |
| `anErasedTipThatHasExpiredDoesNotComeBackUnderAWrongClock` | Every host replays it, under a wrong clock and a right one | Desks now take expired letters. Stricter |
| `anUploadThatWasAbandonedAndErasedDoesNotKeepAHostFromCatchingUp` | It does not wait for the upload's record to be erased | The store erases only the chunks of an abandoned upload |
| `itCannotReplayWhatWasDeletedOrHideWhatTheOtherHas` | The desk ends with the withheld tip, and not with none | The third host shows it |
| `aTipWhoseSendingWasCancelledIsNotLaterCalledUnsent` | It is cancelled once the letter has been offered | The stage "copying" is no longer sure to be seen |
| `aHostRefusesVersion2InAWayThatItCanRead` | The refusal only begins with the present version | No code is kept for old programs. They read that byte, and say that the hosts run another version |
| `tombstonesWithoutProofsAreNotCopiedAndEndlessPagesHideNothing` | The desk may give other warnings beside "there may be more" | The second host cannot finish copying from the liar |
| `aTipTellsItsReadersWhichTipsItsSourceHadSeenAndIsNoLongerForIt` | No postscript | Tips carry no checkpoint |
| `aDeletionThatWasRefusedIsNotShownAsASuccess` | It looks for the box's class, and not for the word | It failed once. A thread's random name can have the word "success", and nothing else on that page can |
| `CommandsIT` | Three hosts. The warnings are tried with one down and one restarted, and a tip is then sent and read | T19, on real processes |

## Dropped

`CheckpointTest` tested the inference from rosters and lineages, which is gone. `theAddedHostMayHaveSharedMailWithOneThatStayed` is now in `LossWarningTest`, on real hosts. Its second case is the story of `orWithOneThatLeftLater`,
`evenIfAnotherCopyRemovedItUnderALowerNumber` and `orHadSignedThatEarlierAndPublishedItOnlyAfterwards`, which differed only in numbers and times that nothing reads any more. `butNotWithOneThatHadLeft` is `norDoesRestartingAHostAfterAnotherWasReplaced`.
