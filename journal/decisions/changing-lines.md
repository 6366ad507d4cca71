# Lines that change

*2027-01-05*

All figures are simulated, one run each, unless they say otherwise. This replaces the estimator of [the uplink](uplink-capacity.md).

## The problem

On lines that hold still the p99 stays near the floor. At `15ca741` it was 9.8 times the floor in `outage` and 6 times in `unsteady`. A review traced that, and its prototype
(`1c777bc`) measured the line with packet trains and let signals pass the queues. It left `unsteady` at 2.39, and had holes: two reflectors could lower the estimate,
signals had no cap, and a busy router's own tunnels could take the half of the line that its relay had reserved.

To steer by more than three scenarios, `sim --explore --calm --changing` was added first (`b4c51b6`). The prototype passed 86 of seeds 1000 to 1099 (`--max-routers 300`).

## The estimate

| option | result |
| --- | --- |
| Let a lowered estimate drift back up, as the prototype did | An idle narrow relay claims its old rate again within a minute, and a wrong measurement is never checked. Deleted |
| **Check with padded trains**, at doubling gaps, while the line is well below its stated rate | Chosen. A wrong measurement is undone within 6 s, and lines that nobody stated are measured before they are loaded |
| Decide at the second reflector's answer | Two liars set the estimate. The router now waits for all four, or until they are overdue |
| Count only reflectors that timed both pings | An honest one on a fast line acknowledges both at once, and was never heard. Its answer now counts as a bound |

Wrong guesses:

- **That a later packet's delay bounds the spread.** It may have left after the queue had drained, and made a 4 Mbit/s line look like 18. The time between the two is now added.
- **That any train may raise the estimate.** A full modem drops most of a train, and the rest seems fast. In changing seed 1044 a line of 1.3 Mbit/s went back to 8. Only a check that finds the modem empty
  raises it now. No unit test fails without that condition; the seed's trace is the evidence.
- **That 150 ms of silence is enough.** At 200 kbit/s behind a short buffer every second ping was dropped, and the narrowing was never found. The silence now doubles.

**Real processes.** Ten routers on loopback carried 20 kB messages for 40 s, while 1, 3 or all 10 were stopped for 30 to 400 ms, 105 times. In 1,050 readings of `uplink_kbit`, none was below the stated 200,000.

## A longer route

The link's window took added delay for a queue, shrank to its minimum, and only then learned that the delay was the path's. A busy link carried next to nothing for ten seconds, and gateways behind it
queued for 12 s. Now a link whose window fills suddenly drains for one round trip and times the path alone.

Draining at *every* step in the delay made bulk links oscillate (68% of the line used, against 90%). Draining until *nothing* was in flight (`5e54944`) never ended on a link with steady signals, and stopped it altogether.

## Leaving a failing tunnel

`outage` at 800 routers for 45 s, with only its second event, at 28 s; seeds 1 and 2. Messages over 3.1 s, which vary by about 15% between like runs. These were switches in a working copy.

| | slow |
| --- | --- |
| before | 1,905; 1,140 |
| all of the next six | 1,474; 962 |
| … but streams and lookups keep using a failing outbound tunnel | 1,494; 1,131 |
| … but peers are still offered a failing inbound tunnel | 1,174; 842 |
| … but its lease stays published | 1,112; 746 |
| … but it is closed after 2 s, not 10 | 1,231; 709 |
| … but one replacement is built, not two | 1,372; 858 |
| … but new leases are pushed on one route, not two | 1,311; 963 |
| only the first of the six, two builds, and failing tunnels left out of "widespread congestion" | 758; 551 |
| … with one build (kept) | 851; 539 |
| … with lookups repeated when their tunnels fail | no difference |
| the final code, with other work merged | 1,225; 676 |

So four of six ideas made it worse. Withdrawing a failing lease early leaves peers with one lease, which is as likely to be bad and has not been found out yet. Drawing a busy destination's
relays as if for a large tunnel, even when it has to settle for a small one (`a8d70ae`), gave 3,419 ms against 3,489 in `unsteady`, and was removed in `22fa061`.

**A tunnel's queue is bounded in time.** Relays never drop cells, so the owner acts: it replaces a tunnel at 2 s, and closes it at 6 s. The first version (`a8d70ae`) did so without a budget, and left every failing tunnel out of
the judgement of congestion. Under overload that fed itself. `overload` at 700 routers, seed 7, with a shorter surge:

| | builds | confirmed | timed out |
| --- | --- | --- | --- |
| `a8d70ae` | 80,903 | 159,564 | 15,238 |
| within the budget for moves, only if four times the other tunnels' queue, and only tunnels that were asked to leave are left out | 16,285 | 199,307 | 1,000 |
| … own tunnels always get three turns in four, which breaks the reservations | 15,551 | 199,508 | 583 |
| … signals have no cap, which lets any stranger starve the reservations | 18,182 | 209,324 | 2,336 |
| … no bound on the queue | | 194,250 | 946 |

So keeping the relay's promises has a price under overload, and it is paid. The rule of "four times" was then deleted, because it kept a destination whose inbound tunnels were *all* stuck
from leaving them. On a slightly earlier build that took the timeouts from 705 to 873, and left the confirmations as they were.

## Receipts

A receipt took 211 bytes of a cell. Without the gateway's 0-RTT key and a length it takes 177, so six fit where five did. For a destination with 235 messages a second whose line narrows to 512 kbit/s, leaving out the key
alone took the p99 from 27 and 28 s to 15 and 24 s. Padding receipts to 64 bytes gave 15 and 17 s, but would let every endpoint and gateway tell receipts from short messages, so it was not kept.
That destination no longer collapses, but it is far from fast: link acks take 30% of its line, and the leases in each stream's first answer make those answers 40% of what its streams send.

## Results

New seeds, at `cdf1e68` unless another commit is named; `./hollowmere sim scenarios/NAME.json --routers N --seed 201`. Waits are the p99 over the floor's. No run broke a promise. Others' work was merged meanwhile, and has a share in these.

| run | p99 | worst minute | failed |
| --- | --- | --- | --- |
| `outage`, 4,000, seed 202, at `e10bfbc` | 1.78 | 3.07 | 16 of 2.5 million |
| `outage`, 4,000, seed 201 | **3.36** | **18.6** | **720 of 2.5 million** |
| `unsteady`, 4,000 | 1.77 | 2.44 | 15 of 2.2 million |
| `chaos`, 2,000 | 2.00 | 3.58 | 0 |
| `storm`, 1,000, 200 s, events at 70 and 150 s | 1.11 | 1.34 | 0 |
| `real-lines`; `everyday` with 60 ms of jitter; 1,000, 200 s | 0.96; 1.00 | | 0 |
| `attachments`, 1,000, 150 s | 10.6 s | | 0 |

In seed 201 the waits stay long for all 70 s of the narrowing. That is how a busy destination's own narrowed line shows, but it was not traced.

**The searches miss their targets.** With `--max-routers 300`, 89 of `--calm --changing` seeds 2000 to 2099 pass, and 92 of the first 96 without `--changing`. Of seeds 1000 to 1099, which guided this work, 89 pass at `e10bfbc` against the prototype's 86, and none now fails over 1% of its messages, where three did.
Those that were traced have few wide relays, of which a third narrow, or jitter so high that a train's spread is lost in it. Under 100 ms of jitter a train can also still lower a sound line's estimate until the next check
(`CapacityEstimatorTest.norIsJitter` with `-Dhollowmere.seed=8`), and under 60 ms it can miss a narrowing for 15 s (seed 41). Both have [since been mended](../reviews/tests-on-other-seeds.md#other-seeds).

Of three calm seeds that failed before (`--max-routers 500`), 920080 passes. 920089 fails 3 messages where it failed 17,255, at 2.07 times the floor; most of that gain is probably from letting every relay in a subnet serve.
920012 is unchanged at 2.1: its slowest messages are long ones on lines of 340 kbit/s and those that wait behind them, which the floor does not count.
