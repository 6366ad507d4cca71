# Receipts on a narrow line

*2027-01-05.* All figures are simulated, one run each, unless they say otherwise.

## The problem

In `outage` at 4,000 routers, the busiest ordinary destination gets about 235 messages a second. In one seed of five its own line is among those that narrow to 512 kbit/s.
Then 2 or 3 messages in 10,000 failed, and once the p99 was 3.4 times the floor's ([changing lines](changing-lines.md)).

Counting what such a router sent showed where its 64,000 bytes a second went. Link acks took 12,000. About 30 answers a second carried three leases, at 467 bytes each, and took 14,000.
The other receipts took 177 or 209 bytes each, of which 128 were the datagram. It sent about 165 answers a second, so its senders timed out, and their resends asked for more.

## The options

These rows used an earlier form of `scenarios/narrow-host.json` with `--seed 2`, and switches in a working copy. The scenario changed twice, so compare only within a group.

| | p90, ms | p99, ms | over 3.1 s |
| --- | --- | --- | --- |
| **Only the busy line narrows, 30 s into the traffic** | 5,357 | 10,174 | |
| The initiator names the leases that it looked up, and the first answer leaves them out | 3,210 | 5,749 | |
| … and link acks wait their full 20 ms, and a resend that crossed its ACK is not answered | 2,488 | 6,636 | |
| **At 55 s**, with known leases and late link acks, and a table of 512 leases at the endpoint | 2,792 | 5,755 | |
| … a table of 1,024 | 2,591 | 6,565 | 3,544 |
| … and crossed resends are not answered | 1,870 | 6,555 | 2,426 |
| **A fifth of the other lines narrow too**, with all of the above | 3,027 | 11,809 | 4,399 |
| … and no leases are pushed while ACKs queue | 2,736 | 7,402 | 3,862 |

All of these were kept (`be466d01`). The p99 hardly tells them apart, since it is set by the first ten seconds. After those, the line now carries its load: a receipt takes 131 bytes of a cell, and link acks take 5,000 to 8,000 bytes a second.
Known leases also shorten the first answer of every stream on every line.

Two options were not built. Padding receipts to 64 bytes would save most, but endpoints and gateways could then tell receipts from short messages. Naming a gateway by a prefix of its id needs no table,
but depends on a link that the endpoint may have closed.

**Wrong guesses.**

- *That receipts were the cost.* Once they fitted, one change of inbound tunnels still filled the line for 15 s, by pushing leases to 700 streams.
- *That a full uplink stays full.* In one idle moment the destination went from 3 tunnels to 16 each way, each with a guard to acknowledge. It now waits 10 s.
- *That replacing the oldest entry of the table is safe.* A cell that was resent late could refer to a replaced entry, and was discarded within its reservation. A review found that.
  An entry is now replaced only after 20 s without use, and an unknown index ends the tunnel with a notice (`5f4c602b`).

## On a new seed

`./hollowmere sim scenarios/narrow-host.json --seed 31 --crypto stand-in`. The busy destination gets 220 messages a second, and 46,472 messages are judged.

| | failed | p90, ms | p99, ms | p99 of each 10 s while narrow, s |
| --- | --- | --- | --- | --- |
| `7d5b5f7f` | 6 | 16,019 | 31,882 | 21.8, 29.8, 25.0, 39.6, 36.3, 28.7, 19.1 |
| now | 0 | 2,431 | 8,193 | 11.1, 11.0, 6.6, 3.2, 2.2, 2.1, 1.7 |
| now, at 256 kbit/s (`--set events.0.up_kbit=256`) | 610 | 30,241 | infinite | |

**What cannot fit** is reported apart, as [`overloaded_lines`](../../docs/lab.md#the-figures): a line that cannot carry 150 bytes for each message that the plan sends to it. The main figures still count every message.
At 512 kbit/s the rule sets nothing apart. At 256 it sets apart 15,423 messages, of which 594 failed; of the other 31,049, 16 failed, and their p99 was 5,508 ms.

**That destination still does badly.** It confirmed 114 messages a second where its line could carry nearly 200, and its median wait was 23 s. Its senders time out instead of being refused, because the published share
falls only above 100 new streams a second. Lowering the share whenever ACKs have a long queue is the next thing to try. `outage` itself was not run again, and the two rules for queuing ACKs were not run on `overload`.

## `unsteady` on real processes

One pair, old first, on a virtual machine of 32 cores that ran nothing else. New is the router of `72b9c02f`, less a few minutes of other work. Neither broke a promise.

```
./hollowmere bench scenarios/unsteady.json --seed 9101 --ramp 25 --set warmup_s=65 --duration 170 --routers 200 \
    --set events.0.over_s=130 --set events.1.at_s=90
```

| | failed, of 54,900 | p50 | p90 | p99, ms | worst minute | packets a router a second | CPU, ms a router a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `15ca741` | 1,485 | 1,469 | 5,118 | infinite | infinite | 149 | 44.6 |
| new | 21, all `no_capacity` | 1,400 | 2,442 | 4,799 | 5,979 | 131 | **69.0** |

The new p99 is 2.35 times the floor's, and 3.8 messages in 10,000 failed, so both targets are **missed**. The worst minute, at 2.9, meets its own. The events are closer together than in the scenario.
One pair is too few for a claim about speed, and the rise in CPU time was not traced. [Three later pairs](../measurements/real-processes-unsteady.md) did not repeat it.
