# Under a lasting overload, messages time out and are not refused

    Findings: new
    Status: open
    Test: LastingOverloadTest

When the relays that are left carry far less than is offered, senders go on accepting messages, and a third to a half of them fail with `timeout` after 52 s. They should be refused at once.

**How it shows.** `sim --explore --seed 93201064`: the servers die, the other lines have 1 Mbit/s, and the checker's rule for admission breaks minutes later. The network does not recover while the load lasts.
Session inits take 29% of the bytes, and lookups 15%. In [a surge](bug-surge-stalls-conversations.md), about half of the crowd's own long messages end in the same way.

**Cause.** This is from the report's totals and by reading. `StreamRateLimiter` holds back only a destination whose own requests have surged. Here the demand is steady and the network has shrunk, and the usual rate takes four minutes to halve.
Each admitted stream then repeats its session init and its lookups for 52 s. [The restart that is missed](bug-restart-among-overloaded-relays.md) shows the same, and was traced.

**What was tried.** Sketches, with one run each of the first six minutes, in which 4,171 messages timed out:

| | timeouts |
| --- | --- |
| one lookup a second while queues are reported | 3,845 |
| no new stream while the scheduler's round takes over 1 s | 3,661 |
| none while it takes 0.5 s, or relays report 0.7 s | 2,861 |
| the best sketch for the restart | 1,928 |

The rule still broke in each. To try next: admit streams by the rate at which earlier ones have been confirmed, once they begin to time out while relays report queues.
