# Relays that invent queues make short messages fail

    Findings: new
    Status: fixed
    Test: ReportedQueuesTest

A destination whose tunnels all have a hop that says "congested" sends about one datagram every 2 s through each of them, and keeps them. Short messages are then refused with `no_capacity`, or time out.
Every failure was explicit, and no restart took over 24 s, so promises 1 and 4 held. R13, R14 and R46 did not. The threat model said that short messages are not slowed.

**How it shows.** Found by a tester of [pacing under overload](restart-among-overloaded-relays.md), on real processes. Four of fourteen routers ran a copy in which `Hop` reports a queue twice a second, and forwards everything at once.
The plan was `record --nemesis kill-ends+kill-relays --routers 14 --delay 20 --eager --largest 20000 --load 0.6 --seconds 100 --seed 3`. Each row is one run. It counts the prober's empty messages to routers that had been up for 20 s.

| router | the queue that is claimed | failed or refused | p90 of the rest, s | slowest restart, s |
| --- | --- | --- | --- | --- |
| with pacing | no liars | 0 of 458 | 0.9 | 7 |
| 1e7b7c09 | 0.6 s | 0 of 407 | 0.8 | 7 |
| with pacing | 0.6 s | 335 of 652 | 28 | 9 |
| 1e7b7c09 | 1.9 s | 381 of 582 | 23 | 10 |
| with pacing | 1.9 s | 545 of 714 | 42 | 24 |
| and the attempt below | 1.9 s | 56 of 479 | 16 | 8 |

**Cause.** `SlowStart` pauses a tunnel at every report of 0.7 s or more. `TunnelPool.onSlow` replaces no tunnel while half of them report queues, unless a queue is 2 s long. So a claim just under 2 s has the tunnel both paced and kept.

Pacing under overload lets a claim of 0.5 s do the same, once a lookup has failed. Ordinary deaths of relays were enough for that. It stays, since a liar could already claim more, and since it shortens restarts that really are late.

**An attempt.** Slow tunnels were replaced within the usual budget even while all report queues. That passes the test. On real processes it helped, but R13 and R14 still broke, probably because most new paths had a liar too, and the budget is three and then one a minute.
It also fails `QueueReportsTest.noTunnelIsReplacedWhileAllAreSlow`, which keeps builds from adding to a real overload. It was not run against the lab's overload tests, and was not kept.

Checking a claim against a round trip was not built. A hop can hold cells for as long as it claims, and an honest one expedites what is within the reservation.

**Not measured:** fewer liars, or a larger network. The harm needs liars in half of a destination's tunnels, which should be rare where they are a small share of the relays.

## With the one controller

In [the one controller](../decisions/one-controller.md) acknowledgements clock the windows, and a report is believed only as far as round trips bear it out. The test passes unchanged. A transfer still gives way to invented queues for its first 20 s. Lying relays were not run again on real processes.
