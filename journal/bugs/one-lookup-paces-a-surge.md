# In a surge, one lookup that times out can make short messages fail for a minute

    Findings: K18
    Status: fixed
    Test: ReportedQueuesTest

A destination takes a surge for congestion collapse once one of its lookups has timed out. For up to a minute it then sends as little as 1,000 bytes a second, though its relays would carry more.
Short messages time out, and new streams are refused with `no_capacity`. Every failure is explicit, so promise 1 holds. R45 does not. This is a cost of [pacing under overload](restart-among-overloaded-relays.md).

**How it showed.** Found by [the check of every promise](../reviews/promise-checks.md), on real processes: in `verify/promises/router/record surge --seed 11301`, 88 of 2,799 ordinary messages failed. One destination sent 84 of them.

| seconds into the surge | what its record shows |
| --- | --- |
| 2 to 14 | None of its messages is confirmed. The newcomers on its router need about 18 s to get ready, and most of those elsewhere under 13. |
| 15 | Two of its lookups time out. No other lookup that an application asked for fails, in the whole run. |
| 17 to 27 | It opens five streams that are refused 30 s later, with 43 messages. |
| 22 to 34 | It retries four addresses whose routers have restarted, each once a second. |
| 46 to 62 | About 500 bytes a second are confirmed, while its lookups take a quarter of a second at most. Two streams from the surge's first 5 s time out, with 41 messages. |
| 70 to 74 | 52 KB are confirmed. |

**Cause.** `OverloadDetector` remembers a failed request for 30 s, whatever has been answered since. A report of long queues in that time starts 30 s of overload.
`OverloadPacer` then returns each tunnel to its reservation at every queue of 0.3 s, and a surge keeps up such queues. With so few receipts, `OpeningWindow` lets hardly any stream start.

That record does not say when a destination was overloaded, so **for that run this is an inference** from the times above. [Retries](retries-crowd-out-new-streams.md) probably added to the refusals.
The same command was run three more times, once each way, with routers that logged their state. They had four cores, which other work shared, most heavily in the first run.

| senders were told that a request had failed | routers with an overloaded sender | ordinary messages that failed |
| --- | --- | --- |
| never | 0 | R45 was kept, among 2,363 |
| once, 10 s into the surge | 4 | 97 of 2,818 |
| every second | 7 | 284 of 2,447 |

In the second run, 37 of the 97 were those of a router that was not overloaded, and are [the other bug](retries-crowd-out-new-streams.md).

**The test** has every tunnel report a queue of 0.6 s, and sends 60 messages of 1,500 bytes. All arrive, unless one lookup has timed out just before. Then 22 do, and 18 to 22 on four other seeds.
At 1e7b7c09, before pacing, all arrive in both cases.

**Why it is open.** No cure was built. Without pacing, most restarts among overloaded relays miss promise 4, which outranks R45.
An answered lookup could end the overload, but pacing is what lets lookups be answered in a real collapse, so the state might come and go. To judge that takes [48 draws or more](restart-among-overloaded-relays.md#the-fourth-attempt-is-merged) of the restarts' plan.

**Wrong guesses.** [The new order of a peer's streams](new-streams-starve-older.md) was suspected too. Nothing points to it: it gives more turns to old streams, such as the two that timed out.
Nor did the checker or the routers stall: in the surge's first 40 s, each router answered `status` within about 0.3 s. A copy of the plan in virtual time failed no message on 40 seeds, but no sender was ever overloaded there.
With a failed request added, its longest waits rose from 13 s to 33 s, and still none failed in ten runs.

## With the one controller

There is no overloaded state in [the one controller](../decisions/one-controller.md), and a failed lookup changes no rate. The test now sends its sixty messages as fast as the streams take them, and all arrive.
