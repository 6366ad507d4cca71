# Every scenario after the work on changing lines, crowds and hosting ranges

*2027-01-05.*

**The question.** [Changing lines](../decisions/changing-lines.md), [crowds](../decisions/crowds.md), [admission](../decisions/stream-admission.md), [hosting ranges](../decisions/netdb-crowded-subnets.md) and
[restarts](../decisions/restart-budget.md) were worked on side by side, each on its own seeds. What do they do together, on seeds that nobody had used?

**The method.** Simulated, with stand-in cryptography, at `d85d4f3`: `./hollowmere sim scenarios/NAME.json --routers N --seed S`. Waits are the p99 over the floor's. The figures for
`15ca741` are from its review and from [the earlier entry](scenarios-after-the-redesign.md), on other seeds. No run broke a promise, and `delay_over_random` was at least 0.956.

## On seeds 811, 812 and 813

| run | `15ca741` | p99 | worst minute | failed | target | |
| --- | --- | --- | --- | --- | --- | --- |
| `outage`, 4,000 | 9.8; 0.35% failed | 1.81, 1.93, 1.80 | 3.2, 3.7, 3.2 | 0, 58 and 0 of 2.5 million | 2; 4; 1 in 10,000 | met here, and **missed** in two runs below |
| `unsteady`, 4,000 | 6.0; 0.24% (at 2,000) | 1.65, 1.77, 1.72 | 2.1, 2.2, 2.1 | 10, 35 and 12 of 2.2 million | the same | met |
| `chaos`, 2,000 | 3.1; 0.15% | 2.13, 2.10, 2.17 | 3.7, 3.6, 4.3 | 0, 0 and **7** of 0.9 million | 2.25; none | **missed** in one |
| `crowd` | 2.5 | 0.91, 0.94, 1.14 | 1.1, 1.2, 1.6 | 0 | 1.25; none | met |
| `strangers` | 59% failed | 0.87, 0.98, 1.07 | at most 0.89 in any 10 s after the first | 0 | 1.5; none | met |

`real-lines --routers 4000 --duration 180 --set network.lines.0.per_subnet=K` failed no message:

| K | p99 (target 1.1) | builds refused (target 5%) | busiest floodfill over the mean (target 4) |
| --- | --- | --- | --- |
| 50, at `15ca741` | 1.58 | 89% | 17 |
| 50 | 1.04, 1.06, 1.08 | 3.4%, **5.7%**, 3.5% | 2.3, 2.1, 2.2 |
| 150 | 0.95, 0.97, 0.99 | 3.6%, **6.8%**, **6.1%** | 2.0, 2.0, 1.8 |

Three seeds flatter `outage`. [On seed 201](../decisions/changing-lines.md) its p99 was 3.4 times the floor's and 720 messages failed, probably because the busiest destination's own line narrowed.
At 40,000 routers that is expected in nearly every run. [On seed 402](../decisions/crowds.md), `strangers` missed its target in the second 10 s.

## On seed 811 alone

| run, 4,000 routers | p99, ms | earlier | target | |
| --- | --- | --- | --- | --- |
| `everyday` | 1,484 | 1,440; `cc99feb` 1,360 to 1,397 | 0.95 times the floor's, 1,477; within 5% of `cc99feb` | **missed**; see the next section |
| `hotspot` | 1,667 | 1,574; `cc99feb` 1,514 to 1,531 | within 5% of `cc99feb` | **missed** |
| `hostile` | 1,616 | 1,564; `cc99feb` 1,492 to 1,517 | the same | **missed** |
| `restart` | 2,171 | 2,355 | the same | met |
| `storm`, worst minute | 1.50 times the floor's | 1.37 | 1.5 | at the limit |
| `real-lines --duration 300` | 1,991 | 2,017 | 2,246 | met |
| `everyday --duration 300` with 60 ms of jitter | 2,216 | 2,173 | 2,399 | met |
| `attachments`, 1,000 routers | 11,232 | 10,191 (at 4,000) | 11,000 | **missed** |
| 16 times the load, 1,000 routers, 240 s | 1,405 | 1,375 | 1,940 | met |

None of these failed a message. `overload` at 1,000 routers confirmed 1,044,761 and let 171 time out, where `f02f6ca` had 966,279 and 1,135. `peak` was not run.

| cost | now | earlier | target |
| --- | --- | --- | --- |
| `everyday`, wire bytes per confirmed byte | 23.3 | 23.1 | 24 |
| `everyday`, packets a router a second | **63.4** | 61 | 55 |
| `idle`, bytes a router a second | **2,323** | 2,200 | 2,000 |

Keepalives are now 10.2 of those packets. They went from every 3 s to every 2.5 s when [a loosened test](../reviews/tests-on-other-seeds.md) was restored.

## A regression that these runs found

The calm p99 was 3% worse than before, all of it in first contacts. I first suspected [deferrable packets](../decisions/deferrable-packets.md), and was wrong: on an earlier base they gave 1,426 ms, beside 1,430 and 1,436 without them.
The lookups were no slower, but fewer bytes went into handshakes. The cause was a saving meant for receipts. A tunnel with a queue left out the 0-RTT key of a gateway that it had
just sent to, and so also from the second half of a session init. That half often overtakes the first, and the endpoint then dialled the gateway without the key, at the cost of a round trip.
Now only datagrams of up to 128 bytes go without it (`69d09e57`). `everyday --routers 4000 --duration 300`, p99 in ms of all messages, and of first contacts:

| | seed 811 | seed 821 |
| --- | --- | --- |
| `15ca741` | 1,446; 1,707 | 1,436; 1,689 |
| with the regression | 1,470; 1,748 | 1,472; 1,743 |
| **mended** | 1,440; 1,701 | 1,441; 1,687 |

So the calm wait is where it was. The same saving had also made senders ignore NACKs, whose name covers the key (`0198599`). With that mended alone, `outage` on seed 812 had a p99 of 1.86, and 7 failures where it had 58.
With both mended (`69d09e57`), three of the runs above were repeated, and **two are worse**. The same seed now draws other paths, so this may be chance; it was not traced.

| | p99 | failed | at `d85d4f3` |
| --- | --- | --- | --- |
| `outage`, seed 812 | 1.89 | **537**, or 2.1 in 10,000, nearly all timeouts | 1.93; 58 |
| `chaos`, seed 813 | 2.14 | **26**, all `not_found` | 2.17; 7 |
| `crowd`, seed 813 | 1.07 | 0 | 1.14; 0 |

The other rows above were not run again after these two changes and one to [peer backups](../reviews/internal-reviews.md#what-changed-in-the-router).

## The fault search

`sim --explore --seed 30000000 --seeds 20000`, at `d85d4f3`: **12 seeds break promise 4**, and none breaks another. [They are traced](../decisions/restart-budget.md#the-last-search-traced). 18 seeds were counted apart.
Of 1,085 plans that were redrawn for too few relays, and run too, 33 missed promise 4.
At `69d09e57`, 1,500 seeds from 31000000 broke nothing, which is too few to show a change.
