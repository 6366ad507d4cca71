# A second reading of the congestion controller

2027-01-08. The reader is a model, and had written none of `stream.schedule`, `CongestionWindow` or `Lane`. It then wrote [the cures](../decisions/conversations-before-transfers.md), which nobody else has read.

Nothing was found that gives a wrong outcome, or lets memory grow. All of these cost time, or fail a message explicitly.

## Mended

| what | shown by |
| --- | --- |
| A line serves tunnels in turn, so a slow transfer meets no queue and never gives way. Seventy of them take most of the line | `longMessagesWaitWhileOthersQueueForTheRoutersLine…` |
| Transfers and conversations settled at the same queue, since the allowance is only a floor | `SurgeTest`, with the others |
| A page's lane followed a decaying meter, so one that was held for 20 s became a conversation. Each newcomer also had two free | `amongLastingQueuesANewcomersPageWaits…` |
| An idle window falls to its least at any report, and admission asks it before anything may use it. A destination's own short messages so kept its long ones out | `aBurstOfLongMessagesAmongManyShortOnesDoesNotStall` |
| One report held a long message back for up to half a minute | `TransferPacingTest`, restored |
| The least rate of two tunnels is 244 bytes a second, and a conversation claims 650. One that was open kept all others out | `whatTheReservationCarriesIsNeverKeptWaiting` |
| Every retry for a peer that was away was accepted, counted against other peers, and was sent at once when it came back | `norOnANarrowLineWhereAllOfThemSend` |
| An idle window believed any claim, even of a minute, and then stayed cautious for 12 s | `twoTunnelsThatReportQueuesKeepNoStreamFromStarting` |
| Shorter transfers could keep a longer one out for ever. Its test passed when the measured rate happened to peak | `TransferTest.alsoIfItNeedsMoreThanHalfOfTheLine` |
| A late transfer noticed that it was behind only when its window opened, which can be 8 s later. It has 5 to spare | Reading only |
| The tunnels of a second pool began with full windows, whatever the first had heard | Reading only |
| Every waiting stream was sorted and visited ten times a second, however many there were | Reading only |

## Left

- **Admission is not one test.** It has about a dozen, and two of them (7.5 s of queue, and twice the queue before the first deadline) nearly say the same.
- The lane is guessed from sizes. An application that cuts a file into pieces of 3 kB is a conversation, and the store does just that. Letting a caller say which it is would delete the meter of pages.
- A lease's window does not know lanes, so transfers give way only on the sender's half of the path.
- The rest after "busy" counts a message's age from its acceptance. So time in our own queue is blamed on the peer, for up to 20 s.
- Streams that have started come before new ones without limit. A sender whose own conversations exceed its rate for 30 s refuses new ones.
- Builds and first publications have no window. Seventy newcomers sent 190 kB/s of them for 10 s, and conversations gave way to that.
- Three busy tunnels of other destinations, on a line of under 3 Mbit/s, count as contention. A further destination's long messages then wait until there has been none for about 13 s.
- A transfer whose window has fallen to its least needs 20 to 30 s without a report before 200 kB or more are admitted.
