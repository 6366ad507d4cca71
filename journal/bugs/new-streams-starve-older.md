# A short message timed out while newer streams to the same peer passed it

    Findings: new
    Status: fixed
    Test: LoadTest

While a destination had a queue for a peer and kept opening streams to it, a stream that was already in the queue could get no turn. Its message failed with `timeout` and `not_delivered`, which was true, so promise 1 held. R13 and R14 did not.

**How it showed.** Found by a tester, in the record of [a run on narrow lines](transfers-overtaken-by-congestion.md#on-narrow-relays) with real processes on starved cores. A router opened about one stream a second to each of six addresses.
One empty message failed after 50 s, while ten later streams to the same address got through. Two of its neighbours took 35 and 41 s. It showed in one run of six.

**Cause.** A new stream went to the head of its peer's queue once that had stood for 500 ms (adaptive LIFO), and nothing bounded how often a stream was passed.
That the real failure had this cause is inferred from the order of the outcomes; the router's queue was not traced.

**Fix.** `ReadyQueue` ages the queue. Between two passes the others get one turn, and one more for each second that the message at the head has waited. Only once that message is too late to arrive do new streams pass freely.

In virtual time, one run each: the messages that failed, after a rush of streams and then a steady rate of them. A line of 20 datagrams a second carries about five streams a second.

| datagrams a second; rush; streams a second | messages | before | in order | every other turn | **aging, and free passes when late** |
| --- | --- | --- | --- | --- | --- |
| 20; 60; 3 | 240 | 39 | 0 | 0 | **0** |
| 20; 100; 3 | 280 | 79 | 0 | 50 | **0** |
| 30; 200; 3 | 380 | 107 | 0 | 91 | **0** |
| 20; 0; 5 | 750 | 59 | 0 | 0 | **0** |
| 4; 8; 0.6 | 79 | 2 | 0 | 0 | **0** |
| 20; 0; 8 | 1,200 | 344 | 642 | 696 | **344** |
| 20; 0; 20 | 3,000 | 2,004 | 2,826 | 2,514 | **2,004** |
| 4; 0; 1 | 200 | 17 | 129 | 95 | **45** |

In the last three rows more is accepted than the line can carry in time, so some messages must fail, and those are still the oldest.

**What lost.** Serving in order collapses under lasting overload, since every message is sent just too late. Passing at every other turn doubles the others' wait. Aging by 4 s for each turn, with free passes from 40 s, still failed 62 in the third row.
Having new streams accept nothing meanwhile was not built: all that had waited would start at once.

**Cost.** New streams wait their turn. In the first row the median wait is 15 s, where it was 2 s, and the longest 20 s, where it was 45. On a very narrow line that stays overloaded, fewer messages arrive: 155 against 183 in the last row.
Restarts [among overloaded relays](restart-among-overloaded-relays.md) are no slower (simulated, nine draws): 23 to 113 s, and before from 58 s to never.

**Tests.** `theQueueThatARushHasLeftIsServedWhileNewStreamsKeepComing` and `soIsOneThatNeedsMostOfItsMessagesTime` fail without the cure. `moreNewStreamsThanTheLineCarriesDoNotAllTimeOut` fails without the free passes.

**Rerun.** The run on narrow lines, once, on three cores of a busy machine: every row was kept, and 12 of 2,479 messages failed. That shows little, since the bug showed in one run of six.

**Attacked.** By a tester who wrote none of it, on real processes [together with pacing under overload](restart-among-overloaded-relays.md#attacked). R14 was kept on narrow lines of the senders and of the relays, and in `narrow` and `crowd`.
It broke among [relays that invent queues](false-queues-slow-a-destination.md), as it did before. Both tests fail if new streams always pass. By reading, a stream that has sent in an urgent turn stays in the queue harmlessly. Nothing was found.
