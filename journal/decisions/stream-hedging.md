# Hedging only after a failure

*Begun on 2027-01-05, at `e92bd46`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** Every first contact sent its opening and its message on two routes, and asked a third floodfill. With
[smaller cells](cell-sizes.md) that had become a seventh of all bytes. [Earlier](../measurements/trade-offs.md) it was kept because the budget had room, and now it has none.
A copy is worth much when a path is dead, and little otherwise.

**The options.** `631d58d` always hedges; with `Copies.MAX_PIECES_AT_FIRST_CONTACT = 0` it never copies. All runs are simulated, one seed each, on trees a few commits
before that one. `storm` had its two kills brought forward (`--set events.0.at_s=20 --set events.1.at_s=140`, or 160 at 500 routers).

| | `everyday`, 1,000 routers, 120 s: bytes a byte | p99, ms | `storm`, 500 routers: first contacts' p99 | `hostile`, 500 routers: first contacts' p99 |
| --- | --- | --- | --- | --- |
| always copy | 28.9 | 1,358 | 3,068 | 1,965 |
| never copy | 25.2 | 1,395 | 4,699 | 2,814 |
| never, but answer twice | 25.9 | 1,382 | 3,893 | |
| copy for 60 s after any tunnel is suspected | 26.0 | 1,387 | 2,824 | |

So copies matter in bad times only. Suspicion proved a poor trigger, since every new tunnel is tested that way. With a lost tunnel or a stream's timeout as the trigger:

| | `everyday`, 1,000 routers, 240 s: bytes a byte | packets | p99 over the floor's | `storm`, 1,000 routers: p99, worst minute's | `hostile`, seeds 1, 2, 3: worst minute's p99 |
| --- | --- | --- | --- | --- | --- |
| always | 27.1 | 57.1 | 0.849 | 2,582, 4,733 | 2,112, 1,673, 2,589 |
| copies after a failure | 24.1 | 52.7 | 0.861 | 2,850, 5,376 | 2,961 |
| **and the third lookup too** | 23.1 | 51.7 | 0.878 | 2,468, 4,612 | 2,624, 1,749, 2,426 |

**Choice:** the last. A new destination starts as if it had just failed, so a source's throwaway address is hedged as before.

**What it costs.** The calm p99 rises by 46 ms, or 3.4%, for 15% fewer bytes. On `hostile`, first contacts' p99 rose by 70 to 200 ms, and more messages
were refused with `no_capacity`: 14, 0 and 6 of about 100,000, against 0, 0 and 3. Why was not found. The storm's figures differ by less than their noise.
The first failure that a destination meets is never hedged.

**Found on the way.** With the changed timing, `FaultSearchTest` lost a message: very late answers had raised a stream's timeout to 34 s, so it got one
retry. The timeout now has a ceiling of 12 s.
