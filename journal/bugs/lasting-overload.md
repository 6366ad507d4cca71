# Under a lasting overload, messages timed out and were not refused

    Findings: new
    Status: fixed
    Test: LastingOverloadTest, SteadyLoadTest

**How it showed.** `sim --explore --seed 93201064`: the servers die, and the other lines have 1 Mbit/s. Senders went on accepting messages, and up to a third of them failed with `timeout` after 52 s.
The checker's rule for admission broke minutes later, and the network did not recover while the load lasted.

**Cause.** `StreamRateLimiter` holds back only a destination whose own requests have surged. Here the demand is steady and the network has shrunk.
Each admitted stream then repeated its session init and its lookups for 52 s, which took over 40% of all bytes.

**Fix.** `OpeningWindow`. Once most new streams have had no receipt after 10 s while relays report queues, a destination starts streams only as fast as earlier ones are confirmed.
The others wait in the backlog, and are refused with `no_capacity`. [The protocol](../../docs/protocol/streams.md#congestion-and-overload) has the rules.

| `scenarios/regressions/93201064.json`, simulated, one run each | confirmed | timed out | rule broken |
| --- | --- | --- | --- |
| before | 5,303 | 3,037 | yes |
| a window of 2 streams without an *answer*, which grows as in AIMD | 5,234 | 1,020 | no |
| the same, without a *receipt* | 5,570 | 301 | no |
| a window by Little's law that aims at 2 s | 5,366 | 174 | no |
| **the same at 4 s** | 5,628 | 210 | no |
| that, with `warmup_s` 51, 52 and 53 | 5,901, 4,889, 5,257 | 181, 524, 292 | no |

In the later minutes 1 to 3% of accepted messages time out, as 2% do before any fault. The median wait of an accepted message falls from about 5 s to 2 s within three minutes.

**Cost.** A refusal can take 30 s, and a stream that is admitted may have waited as long. While queues are reported, slow or silent peers that get most of a destination's new streams
can have its streams to others refused. So can a guard that delays and reports, which could drop them anyway. Open streams are not limited.

**What failed.** Earlier sketches left 1,928 to 3,845 of 4,171 timeouts: one lookup a second, and no new stream while the scheduler's round or the reported queue is long.
With the window, three first versions failed `OpeningWindowTest`. Three silent peers of ten set it off, so now most streams must be late. And its refusals
made the rate limiter take the destination for part of a surge, so that it stayed at one stream in 8 s after the network had recovered. And retries to one dead peer, which have turns of their own, kept the window full.

**Rerun.** With the final code, the whole of seed 93201064 breaks no rule: of 23,042 messages it refuses 6,973 and times out 442. The other figures here are from before the last of those three mends. A small `overload` (60 routers, 260 s, events moved up) confirmed 36,183 messages and timed out 721, against 35,570 and 840.
Nothing was run on real processes. [A crowd's long messages](crowd-transfers-time-out.md) still failed, for another reason.
