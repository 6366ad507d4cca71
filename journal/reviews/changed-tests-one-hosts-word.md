# Changed tests: nothing is sealed on one host's word

[The bug](../bugs/tip-sealed-on-one-hosts-word.md) has the reason. Nobody else has checked these yet.

| test | change |
| --- | --- |
| `OneHostTest.aSourceWhoAgreesCanWriteAndADeskReadsIt` | It had one of two hosts. It now has one that serves and a new one. The old story is `nothingIsSealedOnItsWordEvenWithConsent`, with the opposite claim |
| `OneHostTest.aHostThatHasRestartedTakesATipButIsNotReadAlone` | Now `aHostThatHasRestartedIsNeitherWrittenToNorReadAlone`: the tip must be refused |
| `OneHostTest.repliesWaitForASecondHostButATipKeepsItsPlace` | The last tip is sent once the second host is back. Its place still comes from what one host showed |
| `RemovedJournalistTest.aHostThatShowsTheRosterOfItsTimeAloneIsNotBelieved` | Stricter: the source consents, and is still refused |
| `DuplicatedHostTest.itsHostSignsForNothingAndHasNotCaughtUpUntilThatEnds` | The refusal has another sentence |
| `HostFaultsTest.anOldDiskConfirmsNothingWithAHostThatWasReplacedUnawares` | It failed once in its last line: the tip was refused before the old disk's host had started. It now waits for that before it sends, so the old disk always takes part. The claims are the same |
