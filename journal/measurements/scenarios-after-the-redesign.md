# Every scenario, after the redesign of traffic control

*Begun on 2027-01-05, at `cc0803f`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The question.** The links, the congestion control, the cells and the network database's upkeep were rebuilt side by side, and each was
judged on small, short runs. What do they do together, at 4,000 routers and full length?

**The method.** Simulated, with stand-in cryptography: `./hollowmere sim scenarios/NAME.json --routers 4000 --seed 101`, or the scenario's own
size if that is smaller. New is `f02f6ca`, with one seed. Old is `cc99feb`, with seeds 101 to 103 where a range is given. No run broke a promise, and
`delay_over_random` was at least 0.99. Times are in ms.

| scenario | old p99 | new p99 | new worst minute | new failed | target | |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 1,360 to 1,397 | 1,440 | 1,512 | 0 of 4.1 million | within 5% of old | met: 3.1% worse on the same seed |
| `hotspot` | 1,514 to 1,531 | 1,574 | 1,608 | 0 | the same | met: 4.0% worse |
| `peak` | 1,412 to 1,448 | 1,440 | 1,745 | 0 | the same | met |
| `restart` | 2,678 to 3,501 | 2,355 | 9,772 | 0 | the same | met |
| `hostile` | 1,492 to 1,517 | 1,564 | 4,881 | 0 | the same | met: 4.5% worse |
| `chaos` | 4,811 to 5,094, none failed | 5,274 | for ever | **4,237 of 1.9 million** | the same | **missed, and worse than old** |
| `real-lines` | | 2,017 | 2,066 | 0 of 2.1 million | 1.1 times the floor's 2,042 | met |
| `everyday`, 60 ms of jitter, 300 s | | 2,173 | 2,203 | 0 of 902,422 | 1.1 times the floor's 2,181 | met |
| `storm` | 1,527; worst minute 3,539 | 1,491 | 2,138 | 0 | worst minute 2,330 | met |
| `outage` | 17,789; 8,450 failed | 11,231 | 25,325 | 2,974 of 2.5 million | 3,110, and 1 in 10,000 | **missed** |
| `attachments` | | 10,191 | 13,105 | 0 | 11,000 | met |
| `crowd` | | 4,290 | 6,017 | 0 | 1.25 times the floor's | **missed** |
| `everyday` at 16 times the load, 1,000 routers, 240 s | | 1,375 | 1,438 | 0 | 1,940 | met |

On `overload` at 1,000 routers, old confirmed 771,005 messages and let 25,919 time out. New confirmed 966,279 and let 1,135 time out. Both refused the rest.

| cost | old | new | target | |
| --- | --- | --- | --- | --- |
| `everyday`, wire bytes per confirmed byte | 43.6 | 23.1 | 24 | met |
| `everyday`, packets per router a second | 89 | 61 | 55 | **missed** |
| `idle`, bytes per router a second | about 5,400 | 2,200 | 2,000 | **missed** |

**The calm p99 got slower.** First contacts are [no longer always sent twice](../decisions/stream-hedging.md), which bought 15% of the bytes for about 46 ms. Before that change
the new code's p99 on `everyday` was 1,365 (`631d58d`, seed 51, 300 s).

**Where `chaos` fails.** In a run of 600 routers, every failure fell in or just after the last event, which gives 30% of the routers 10% loss and 150 ms more delay. Of 132, 93 were
messages to one destination. The likely cause, not confirmed, is that a link's delay-based window takes a step in its base delay for a queue, and starves a busy tunnel.
At twice `crowd`'s load, 130,124 of 786,608 messages timed out and were not refused at once (`8b7438a`, seed 52).

**A wrong guess.** Keepalives every 5 s met the targets for packets and idle bytes, but made `storm`'s worst minute longer, so they were shortened to 3 s. Stall notices
landed after that, and may have made it needless. That has not been tried.
