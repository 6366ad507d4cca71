# Where bytes, packets and time go

*Begun on 2027-01-05, at `2911563`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** A router sent 44 bytes for each that it delivered, and the report could not say what for. A relay cannot say either,
since it does not see into a cell.

| option | verdict |
| --- | --- |
| Counters in the link layer, at sending | They tie the lab to the packet format, which was about to change |
| Carry a purpose with each cell, in the simulator only | Exact, but it reaches into every queue, and `bench` could not do it |
| **Measure packets where they arrive, by the frames that come out, and parcels where they are made** | Built (`964186f`). It is the same in `sim` and `bench` |

The bytes of frames and headers are exact. [The lab's guide](../../docs/lab.md#cost-by-purpose) says what is estimated. Time is measured for each turn of a
simulated router, so it leaves out system calls and waking, which on a real process are much of the cost.

## The starting point

Simulated, before any of the savings: `sim scenarios/NAME.json --routers 400 --duration 120 --crypto real`, on the code of `e9fae9d`
with the meter added. One run each; bytes and packets are for each router and second.

| purpose | `everyday`: bytes | packets | time | `idle`: bytes | packets | time |
| --- | --- | --- | --- | --- | --- | --- |
| cell padding | 12,530 | | | 1,033 | | |
| message data | 7,128 | 7.1 | 16% | | | |
| publications | 3,673 | 14.2 | 44% | 978 | 3.0 | 55% |
| link headers | 2,652 | | | 411 | | |
| link acks | 2,301 | 29.1 | 7% | 339 | 4.3 | 4% |
| lookups | 1,687 | 1.5 | 5% | | | |
| stream openings | 1,542 | 1.7 | 4% | | | |
| acks and receipts | 987 | 4.6 | 10% | | | |
| keepalives | 911 | 11.5 | 3% | 736 | 9.3 | 8% |
| directory | 645 | 0.9 | 3% | 369 | 0.5 | 7% |
| probes | 265 | 0.5 | 1% | 743 | 0.8 | 6% |
| all else | 483 | 2.0 | 7% | 140 | 1.0 | 20% |

The largest share of ordinary tunnels' hops that one relay had was 0.72% and 0.76%.
