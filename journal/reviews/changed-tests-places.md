# Tests changed when places came to be counted

[The decision](../decisions/a-hundred-thousand-streams.md) has the design. Three things in it touch older tests. A stream that has sent nothing now takes a whole place, so fewer such streams fill a table.
Every place has 1,000 bytes to grow into, so a flood must grow more to pass the bound. And one peer alone is refused before it can crowd a table.

| test | change | why it is as strict |
| --- | --- | --- |
| `PlaceRenewalTest.norIsItEndedBeforeItsNoticeByStreamsThatGrow` | Five routes for each stream of the flood, not three | The same assertions, against a heavier flood. With three, only an eighth of it was ended, and the test asks for a quarter to know that it has reached eviction |
| `PlaceRenewalTest.norIfTheFloodHasPaidForItsGrowth` | The flood pays for new streams and grows those, where it called `onPaid` | A payment no longer buys room beyond a place. It now also asserts that the bound holds |
| `PlaceRenewalTest.roomThatIsPaidForIsNotSoldAgainWhenItsStreamShrinks` | Dropped | It tested the bookkeeping of paid growth, which is gone. Shrinking cannot make room for a sale, since sales go by count |
| `IdleStreamsTest.fromManyAddressesDoNotEndAConversationThatPausesForSeconds` | The flood opens streams until it is asked for work, not until there are 5,500 | That was the state at 5,500. So many no longer fit |
| `IdleStreamsTest.loseTheirPlacesBeforeAnIdlerStreamOfAnotherPeerAndAreTold` | 600 newcomers follow the squatters | The squatters no longer push out their own streams. The assertions are unchanged |
| `SharedMemoryTest`, `fill` and `streamsUntilCrowded` | An address for each stream | One address is never asked for work |
| `SharedMemoryTest.norDoesOneThatFillsThePoolByGrowing` | Up to three routes for each stream, with time to send | It still asserts that the pool is 63/64 full |
| `SharedMemoryTest.thePartsFitInWhatThePlanLeavesThem`, `MemoryPlanTest.onlyACrowdCanUseMoreThanTheBaseHeap` | 53 addresses in the shipped heap, not 17; the new use `SOCKETS` | The heap is larger |
| `BusyPeerTest.aPeerWithManyStreamsSoonForgetsOneWhoseEndWasLostAndKeepsAnIdleOne` | A heap of 140 MiB | The short timeout now starts at three quarters of the places, not at 1,024 streams. Workload and assertions are unchanged |
| `AttackTest`, `PacingTest` | A heap of the shipped one and 2,976 MiB, not 4 GiB | That gives links the very shares that they had |
| `PopularAddressTest.andAnUnpublishedDestinationCanOpenThousands` | 30,000, not 8,000 | Stricter |
| `FairPoolTest`, `ReceiveWindowTest`, `CrowdedSiteTest` | Renamed methods, and a shared helper | No change in what they assert |

## And for [the rate of one address](../decisions/one-address-under-load.md)

| test | change | why it is as strict |
| --- | --- | --- |
| `OutputQueueTest.neverHasToHangUpIfTheSocketTakesTheStartOfEachWrite` | Its socket takes the first 2,048 bytes of a write whole, not 16. It has 45 messages and 6,000 stopping points, not 3 and 400 | It assumes more of the socket, namely what its own comment said of a real one. `neverFinishesAMessageAfterItsDeadlineWhereverTheWriteStopped` assumes nothing, and is unchanged |
| `HeapTrimmerTest.aHeapThatIsLargeAndInUseIsNotCollectedAgainAndAgain` | 1,000 s, not 100 | Stricter |
