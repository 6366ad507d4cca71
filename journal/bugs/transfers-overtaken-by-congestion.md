# A long message times out if congestion grows after it was accepted

    Findings: new
    Status: fixed
    Test: TransferPacingTest

[Admission](crowd-transfers-time-out.md) judges a long message by the rate at that moment. If the rate then falls and stays low, the message fails with `timeout` within the minute. Promise 1 holds, and no relay drops a cell.

**How it shows.** Found by the author of that cure, in virtual time. Of a crowd's messages of 128 KiB, over half fail in the first 90 s of a surge, and one in six later. Of those of 32 KiB it is 3%.

**Why no rule of admission prevents it, with the tunnels that a sender has.**

1. Take two runs that are the same until a message is offered. In one the network stays quiet, and in the other a surge begins just afterwards. The sender must decide alike in both.
2. In the second run, its tunnels may get no more than they have reserved. For the ordinary class that is 40 cells and one every 2 s, about 65 KB of each tunnel in a message's time.
3. So a sender that never lets an accepted message time out must refuse whatever is longer than its reservations carry, even in a quiet network. Messages may have 1 MiB.

**A second reader** agrees with the three steps, but they do not show that no fix is possible.

- They cover only messages that are longer than the reservations. One of 32 KiB is not, and times out because its sender slows to 250 bytes a second, which is half of what one ordinary tunnel has reserved.
- Reservations are not fixed. The next class carries nearly 1 MB in a message's time, so a sender could accept a long message once it has such tunnels. That would cost a build, and show relays that it has much to send.
- On real processes, messages also time out when the only congestion is the sender's own narrow line, since all that comes before the second report is accepted. On 128 kbit/s, one of four messages of 256 KiB did, and one or two of six byte streams were reset.
  On 64 kbit/s a tip with a file of 700 KiB ended after 72 s with "It may have arrived"; probably no chunk can arrive in time there. It was no better before admission.

**What could make it rarer.** An accepted message could keep the rate that it needs, up to its tunnels' reservations. A crowd's floors add up, though, which is how [surges stalled conversations](surge-stalls-conversations.md). It was not tried.

## On narrow relays

Found by the second reader of another cure, and repeated by a tester, on real processes. `verify/promises/router/record --delay 20 --nemesis none --load 0.6 --visitors 3 --seconds 100` ran with its network altered to hold eight of the twelve routers to 1 Mbit/s each way.
Each run had four cores of a busy machine. The question was whether [the cure for reset visits](shorter-frame-resets-visit.md) had made timeouts more common.

| run | that cure | failed or refused, as R13 counts | of those, `timeout` | streams that broke R14 | visits reset |
| --- | --- | --- | --- | --- | --- |
| the first two, one after the other | without | 111 of 1,168 | 19 | 0 | 20 of 77 |
| | with | 127 of 1,511 | 78 | 2 | 0 of 81 |
| seed 1, side by side | without | 158 of 1,446 | 87 | 0 | 10 of 69 |
| | with | 22 of 1,802 | 3 | 0 | 0 of 97 |
| seed 2, side by side, cores swapped | without | 185 of 1,043 | 92 | 1 | 25 of 106 |
| | with | R13 was kept | at most 8 | 0 | 0 of 93 |

So there is no sign that it did. Three pairs do not show that it helps either: one timeout fails all that follows on its stream, so the 78 came from only nine streams.

No answer was wrong. No message that failed as `not_delivered` had arrived, and every outcome came within 52 s.

All but one of the streams that timed out held at least 78 KB, and most held a message of 150 KB or more. That fits this bug, but the routers' rates were not traced, and starved cores were not ruled out.
Two of the three breaches of R14 were such streams. In one, 18 messages with 300 KB were confirmed within about 20 s, and the next, of 20 KB, was not all sent in the 30 s that it had left.
The third was an empty message, which is [another bug](new-streams-starve-older.md).

## In the simulated outage

Found by [the measurement of what the fixes cost](../measurements/cost-of-the-fixes.md#at-the-end): `sim scenarios/outage.json --routers 400 --duration 300 --seed 2703 --crypto stand-in` fails five messages, at eaec065a and at 99ea1419 alike. They are one stream's, which was traced.

| seconds after a fifth of the lines narrow | |
| --- | --- |
| 0.8 | It accepts 30 KB, and 23 KB more within a second. None of its tunnels had reported a queue. |
| 1 to 16 | Both outbound tunnels jam, with queues of up to 11 s. None of the message is acknowledged. |
| 18 | Its destination's rate for transfers is at the floor of 250 bytes a second. The stream sends one datagram in the next 15 s. |
| 33 to 45 | The queues have gone, and the rate doubles every 4 s. |
| 45.5 | The first message has all been sent, but too late. The stream ends with `timeout`, which fails the four behind it. |

The destination was never overloaded, so [that pacing](restart-among-overloaded-relays.md) had no part in it.

## With the one controller

In [the one controller](../decisions/one-controller.md) a transfer gives way for 20 s at most, and then has the window of conversations, which only a real queue keeps small. The test passes, with its message accepted just before the reports begin.
That cures the sender's own throttling. The argument above still holds where the path itself carries too little: such a message times out, and no rule of admission can foresee it.
