# Tests that changed with the congestion controller and the room for crowds

## [Room for crowds](../decisions/room-for-crowds.md)

| test | change | why |
| --- | --- | --- |
| `FakeNetwork`, and the tests of `core.stream` that name a plan | `MemoryPlan.BASE` in place of `SHIPPED` | It is the plan that they had. With the new one their floods would not fill the places |
| `RoleTest.aNumberOfAddressesThatTheHeapCannotHoldIsRefused` | The same | The same heap, and the same limit |
| `MemoryPlanTest` | Reads the heap's new option. Adds up the shares of 128 heaps, and not of one | Stricter |
| `SharedMemoryTest.thePartsFitInWhatThePlanLeavesThem` | Both plans | Stricter |
| `SharedMemoryTest.anAddressHasAsManyStreamsInItsPartAsInTheCommonPool` | Holds for the base plan only | With the shipped one a part has half as many as the pool. `PopularAddressTest` asks 25,000 of both |

## [The controller](../decisions/one-controller.md)

The old limiters held a destination back on reports alone, and these tests gave them reports without a queue. The windows do not, which is the cure for invented queues. So tests that need a destination held back now give it a real queue, and those that need a message accepted wait for room, as the application socket does.

| test | change | why |
| --- | --- | --- |
| `RateControllerTest`, `SlowStartTest`, `OverloadDetectorTest`, `LookupQueueTest` | Dropped | Their classes are gone. `CongestionWindowTest` has what still applies: a crowd fits a narrow line, no report stops a sender, and it recovers |
| `CongestionStateTest`: eight cases of the rate of new streams and of bulk | Dropped | They called the limiters directly. `StreamAdmissionTest`, `SteadyLoadTest` and `OverloadTest` judge surges and steady loads from outside |
| `CongestionStateTest.twoTunnelsThatReportQueuesCannotThrottleADestination` | Asserts that congestion is not widespread, and no longer that streams start | The class limits nothing now |
| `ReportedQueuesTest.onceALookupHasTimedOutAmongLongQueuesTheOthersTakeTurns` | Dropped | It required the bug. **No test but `OverloadedRestartTest` now needs the window for lookups** |
| `ReportedQueuesTest.theyNoLongerDoSoonAfterTheQueuesHaveGone` | Now `lookupsAreQuickSoonAfterTheQueuesHaveGone`, without the overloaded state | The same limit |
| `ReportedQueuesTest`: the two cases of a surge | Send the 60 messages as the streams have room, within the same 60 s | Admission may hold some back. All must still arrive |
| `OpeningWindowTest` | Renamed `SteadyLoadTest`. Reports reach the tunnels' windows | The same workloads and limits |
| `StreamAdmissionTest` | `congest` fills a narrow line after a quiet time, and asks for streams. A turn is used by sending | As above |
| `….aFullBacklogDoesNotTakeThatTurnAway` | The first two streams have no room, where they were refused | There is no limit of 256 waiting streams |
| `….aRefusalDoesNotCauseTheNextOnceTheSurgeIsOver` | Causes a real refusal, and then sends | It read the limiter's state |
| `….underOverloadAPeerThatHasJustStarted…` | Asks twice before it sends | **Weaker by 4 s:** the stream must now be admitted first |
| `….retriesForOnePeer…`, `….aDestinationThatStarts…` | Reports, but no conversation beside them | **Weaker:** with no real queue they can hardly fail. `SteadyLoadTest.norDoRetries…` has the first story on a narrow line |
| `LoadTest`: the three cases of `openStreamsForAMinute`, and the set-up of `overloadNeitherCollapsesNorLasts` | Wait for room. Two now count their messages. `moreNewStreams…` takes the messages accepted in the last 10 s or later, and not the last hundred | What cannot be sent in time is no longer accepted |
| `TransferPacingTest`: `aBacklogForOnePeer…`, `aBacklogOfThem…`, `aMessageThatWasAccepted…`, `peersThatHaveStoppedReading…` | The messages are accepted a minute after the first report, and in the first three just before another | One report now holds a long message back for some seconds, where two were needed |
| `CongestionTest.aPeerIsStillLookedUp…` | Empties the peer's budget | It has moved |
| `PlaceRenewalTest`, `PlantedFaultsTest`, `LayeringTest`, `StubTunnels` | Names and packages | The same |
| `CrowdTest.aFloodThatHoldsTheShareLowBarsNoSenderWhoPays` | The destination's line is 400 kbit/s, and not 1,000. The flood, the senders and both assertions are the same | Its premise is that the answers do not fit the line. Traced: 1,000 kbit/s carries all of them, up to 800 a second, so their queue drains every few seconds and the share rightly stays full. With 400 it falls to its least, and every sender is still served |
| `PlaceRenewalTest.norIfTheFloodHasMessagesUnderWayToo` | No longer expected to fail. Four sizes of answer, the old one among them, and five new leases for each stream of the flood, not one. It also requires that the flood passes the bound, the answer arrives and the memory is freed | Stricter |
| `OverloadedRestartTest` | No longer expected to fail. Each of the same sixty draws is a case of its own, and must have a restart | Stricter |
| `CongestionWindowTest` | Its terms name the longest pause, of the same 5 s | That was a constant. **A tunnel's windows no longer have it**, only their least rate |
