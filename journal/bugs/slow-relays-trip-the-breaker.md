# Among slow but idle relays, senders waited for 25 s or were refused

    Findings: new
    Status: fixed
    Test: SlowRoutersTest.relaysThatAreSlowButDeliverInTimeHoldNoMessageBack
    Found by: a model trying to break the cure for starved routers, after ca6302b1

**How it showed.** On real processes, with 7 of 12 idle relays 1.3 s slower, senders waited up to 22 s to be accepted, against 3 s at bac96f4a. In one run of three, 2 of 40 were refused.
Another tester, at f14d457b, made them 1.8 s slower: up to 35 of 105 were refused, and three of nine restarts missed promise 4.

**Cause.** [The breaker](starved-routers-accept-and-time-out.md) began and ended its hold at the same delay, 1 s. Messages that were accepted at that delay had timed out in a collapse, but only because the queues went on growing. A delay that stays there lets them arrive.

**Fix.** Hysteresis. Overload begins only once two subnets have been 3 s late, and still ends below 1 s. A starved router's queue grows from the one to the other in a few seconds.

That story in virtual time, with 160 messages on new streams between four unlisted routers, on four seeds:

| the seven are slower by | waited over 3 s, or refused: before | after | timed out: before | after | with no breaker |
| --- | --- | --- | --- | --- | --- |
| 1.3 s | 51 | 0 | 0 | 0 | 0 |
| 1.0 to 1.6 s, at random | 29 | 0 | 0 | 0 | 0 |
| 2 s | 121, with 50 refused | 0 | 0 | 0 | 0 |
| 2.6 s | 137, with 82 refused | 0 | 9 | 16 | 16 |
| 3.2 s | 30, with 23 refused | 30, with 20 refused | 1 | 1 | 4 |

In the second tester's case, on real processes, none of 105 failed, and three restarts took 19 to 23 s. That is one run.

**The collapse does not return.** `starved/busy-cores`, simulated on seeds 9101 to 9112, broke no promise before or after. Of 84,870 messages, 1,062 failed before and 1,070 after. The slowest restart took 36.9 and 28.8 s.

**Cost.** Where routers stay starved, a few more messages time out that would have been refused. These are 30 simulated routers, on seeds 1 to 4:

| `cores_left` | delivered: before | after | failed with `timeout`: before | after |
| --- | --- | --- | --- | --- |
| 0.14 | 383 | 371 | 2,886 | 2,915 |
| 0.18, where two seeds failed none | 7,022 | 7,018 | 1,147 | 1,381 |

Beginning at 2 s was no better at 0.14, with 2,945 timeouts. An earlier first trial, which the tester proposed, was not built: every other message would still wait for its round trip.

[A sudden step of about 2 s can time out a few messages](sudden-delay-times-out-messages.md), as it could at bac96f4a.
Idle relays of which most are over 3 s late still count as overloaded, as the last row shows. There, some messages time out without the breaker too.
