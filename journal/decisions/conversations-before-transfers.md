# Conversations before transfers, on real processes

2027-01-08. It amends [the one controller](one-controller.md), after [a second reading](../reviews/second-reading-of-the-controller.md).

## The problem

The controller was tuned in the simulator. On real processes it [failed ordinary messages in a surge](../bugs/surge-fails-ordinary-messages.md), and [without one](../bugs/refusals-without-a-surge.md) where cores were shared.
Both showed again at once. `record surge` on four quiet cores failed 34 of 2,724. Its load with no surge and no fault, on one core, failed 253 of 4,837.

An earlier copy of the plan in virtual time had shown nothing. It lacked three things: the mailboxes' writes to three hosts, which are over half of the ordinary bytes; the retries for restarted addresses; and late turns.
With those, the copy has the real lines' rates and failures, for 30 s of CPU. All figures are from it, unless they say real: 80 s of surge, one restart of two ends, turns 8 ms late on average, and stand-in cryptography.
**Seeds differ by a factor of two, and a change reshuffles them**, so only large differences mean anything.

## A shortage of CPU was a narrow line

The pacer sends 20 ms ahead, and made up for late timers only once they were 200 ms late. In between, a line of 250 kB/s carried 70. Its queue was real, and so was everything that the controller then did.
It now measures its own lateness, and makes up for it whenever earlier turns were as late.

| no surge | failed | p50, s |
| --- | --- | --- |
| turns 50 ms late | 3.4% | 18.4 |
| with the pacer mended, and nothing else | 0 | 3.1 |
| turns 120 ms late, with the pacer mended | 12.8% | 12.0 |
| and most of what follows | 0 | 6 to 8 |

## The surge

The ordinary load wants 350 kB/s of the 540 that the network carries. The crowd took 300, and its mere presence costs 65. The harm is done in the first 50 s: a backlog grows while seventy addresses build and publish, and the crowd then takes the room that would drain it.

| the 90th percentile of ordinary messages, s | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| before (1.7 and 2.4% failed) | 29 | 40 | | |
| before, with a crowd that sends nothing | 18 | 13 | | |
| a mailbox's long writes go as conversations; a small first window for restarts; transfers give up a datagram at each report | 14 | 26 | | |
| and an allowance of 4,000 for conversations | 11 | 13 | | |
| one report holds no transfer back, as the restored tests require; no datagram given up | 24 | 17 | 30 | 18 |
| an allowance of 2,500; pages stay transfers; a second pool inherits the first one's windows | 16 | 23 | 26 | 28 |
| that row, and transfers hear the queue of their router's line | 13 | | 24 | 24 |
| that row, and instead no free pages for a newcomer among queues | 15 | | 20 | 20 |
| both | 8 | | 10 | 14 |
| both, and a datagram given up | **8** | | **7** | **9** |
| and every hop reports its line's queue to all tunnels (**dropped**: little gain, and it tells strangers a relay's load) | 7 | | 8 | 7 |
| the allowance 700 again, but for 1.5 queues and not 3; only turns for a peer that does not answer | 8 | 8 | 13 | 9 |
| the same with the old first window for restarts | 8 | 14 | 14 | 21 |
| as merged | | | 10 | 13 |
| the best possible: a crowd that sends nothing | 5 | | 5 | 7 |

## Long messages in a busy network

Stricter transfers starved the mail. A real run ended with 597 messages unread, while hosts with five pages waiting sent 8 kB/s. A window that is idle falls to its least at any report, and admission asks that window, so it is never used again.
Here seven readers fetch pages of 120 kB from three hosts, with no surge. These are the median and the slowest, in seconds.

| | quiet | beside the ordinary load |
| --- | --- | --- |
| before | 3; 8 | 12; 43 |
| with the cures above | | 22; 79 |
| a long message is a conversation if short ones have sent as much | **14; 23** | 3; 6 |
| transfers may have as much in flight as conversations lately had | 3; 8 | 8 to 15; 36. But the surge's 90th percentile was 16 to 26 s, since catching up counts as conversation |
| **transfers may go as fast as short messages lately did** (chosen) | 3; 8 | 5 to 12; 27 |

The third lost because what went as a conversation caused reports, which kept the idle window shut for the next page.
It is kept for pages of up to 64 KiB, together with the last. Beside the ordinary load, those of 50 kB take 2 and at most 6 s, where they took 5 and 34.

## Wrong guesses

- **That the router's own tunnels need a larger share of its line.** Three slots in nine changed nothing that the seeds did not.
- **That conversations should ignore queues of under 0.3 or 0.5 s.** The crowd was in their lane, and grew with them.
- **That a small allowance makes a scavenger.** It is only a floor. Above it, every lane settles where a queue's share of the round trip equals its growth, which is the same for all.
- **That late transfers do the harm by catching up.** Without that, twice as many time out, and the crowd's bytes are the same.
- **That a window should remember its last use**, or that the rest after "busy" matters here. Neither showed.
- An allowance that falls with the queue and not its square could not fill a long, wide path.

The losers were switches in a working copy, and were not committed.
`SurgeTest` is a smaller copy, without restarts or late turns. Its 99th percentile is 6 s, and 19 with the old windows and admission.

## What it costs elsewhere

Simulated, seed 71, one run each. The commands are [the earlier ones](one-controller.md#the-runs), but with the scenarios' own events.

| | before | after |
| --- | --- | --- |
| narrow: p99, ms | 3,888 | 3,850 |
| outage: p99; p99.9 | **2,706; 6,780** | 2,951; 10,564 |
| overload: failed; p99 | 114; 30,878 | **43; 28,049** |
| restarts: the slowest of 30 draws, on two drafts | | 36 s |

In `outage`, more of the slowest messages had lost a live tunnel. Doubling past a report was wrongly blamed: limited to reports that came while the window was idle, the p99 was 2,952.
**The cause is not known**, nor whether another seed shows it. Try three queues for each report again first, and then admission without the reservation. All sixty draws of `OverloadedRestartTest` pass.

**It is not simpler.** The aim was fewer constants and lines, and the controller has gained about 160 lines and three constants.
