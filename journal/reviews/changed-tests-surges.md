# Tests that changed with the cures for surges

[The decision](../decisions/conversations-before-transfers.md) has the cures. [An earlier reading](changes-after-4aca819d.md) found these tests weakened. [A later one](second-reading-of-slots.md) checked this list.

## Restored to `179b17f6`

| test | now | what the system needed |
| --- | --- | --- |
| `TransferPacingTest`: `aBacklogForOnePeer…`, `aBacklogOfThem…`, `aMessageThatWasAccepted…`, `peersThatHaveStoppedReading…` | The old steps and times. A report still reaches the tunnels' windows, and one case reads their rate, since the old limiters are gone | One report no longer holds a long message back |
| `StreamAdmissionTest.underOverloadAPeer…` | Sends at once, without asking first. Three calls that set the old limiters' state stay out | A message within the reservation is admitted, and goes first |
| `….aStreamThatARestartEnded…` | 3 s of congestion again, and not 8. Its first message is still sent before the line is filled, since a full line would now keep it waiting | Nothing |
| `….retriesForOnePeer…` | Has its conversation again, whose every message must be accepted at once | Nothing |
| `….norOnANarrowLineWhereAllOfThemSend` | New, since streams that never send no longer count against anything. The same story on six datagrams a second, where all must be delivered | A peer that does not answer gets only its turns |
| `….aDestinationThatStarts…` | Has its conversation again. Stricter: the line is narrow, and each stream must send and be answered | Nothing |
| `LoadTest.moreNewStreams…` | Counts over the last hundred that were offered again. They still wait for room, as the socket does | Nothing |

## Replaced

| test | change | why |
| --- | --- | --- |
| `CongestionStateTest.twoTunnelsThatReportQueues…` | Its lost half is `StreamAdmissionTest.twoTunnelsThatReportQueuesKeepNoStreamFromStarting`: the same 60 s of claims, and then 50 of 50 streams in 10 s | It called a limiter that is gone. Stricter: the claims also reach the windows, and each stream sends. It failed until windows stopped believing a queue that is longer than the round trip |
| `PacingTest.theUplinkIsFilledByARouterWithThreeTurnsASecond` | Is no longer told its lag | The pacer measures it. Stricter |
| `ShortOfCpuTest.aBurstIsNoLongerThanTurnsAreLate` | The turns really are 50 ms late, where the router was told so. The same limits | The same. It no longer begins with two lags of 1 s, which only switched the old rule on |
