# A library's streams to one peer form a series

2027-01-10.

**The problem.** A library promises that its sends to one peer arrive in order, but takes a new stream after a failure or a restart. A mailbox could not tell such a stream from an unrelated one.
Treating all of a sender's streams as related [made two bots wait for each other](../bugs/two-bots-wait-for-each-other.md). Treating none so let [a failed message come after later ones](../bugs/unknown-message-is-overtaken.md).

**The choice.** The stream's header has three numbers: an id, the number of its first message, and how many before that have failed. The library counts, since it outlives its router. The reader keeps a withdrawal as a skip, so there is no new kind of record.

The others were weighed by reading, and only the last was built.

| option | why it lost |
| --- | --- |
| Mark the streams of requests, and let only those pass | A sender on the bare socket marks nothing, so its question would still wait for ever. That works in b664abbb |
| Let any stream pass while a handler asks the same sender | A notice on a new stream would pass too |
| Hold the next stream until all three hosts are heard | Messages fail as `unknown` when hosts are down, so confirmed mail would then wait for a dead host |
| Discard any earlier letter that only one host has | After a lost disk that may be confirmed mail. Only the sender knows what had a receipt |
| Withdraw all that failed, whether met or not | A message that was shown and not acknowledged would be gone on the next connection |
| Send the failed message again, with a key (ddc8b6ed) | It doubled messages, and blocked mailboxes |

**What is not covered** is in [the open bug](../bugs/failed-reply-is-overtaken.md). The Spin models have no series. The rule is tested by `WithdrawalsTest`, on real hosts, and by the mailbox's search, which [found three holes in it](../bugs/withdrawn-message-is-shown.md).
