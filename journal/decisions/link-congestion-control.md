# A link's loss detection and window, on real lines

*Begun on 2027-01-05, at `9d9dccf`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

Everything here is simulated, one run each. It replaces the first two sections of [repair and congestion](link-repair-and-congestion.md).

## What was wrong

With 35 ms of jitter on each link, `everyday --routers 1000 --duration 300` had a p99 of 29 s. The guess was that the window read
jitter as a queue. To find out, the old code got two switches: a window that never closes, and 130 ms of allowance for reordering in place of at most 20.

| old code (`cc99feb`) | jitter 60, 300 routers, 120 s: p99, packets a second | jitter 35, 1,000 routers, 300 s: p99, failed |
| --- | --- | --- |
| as it was | 2,777 ms, 81.5 | 29,309 ms, 1,347 |
| no window | 2,069 ms, 78.8 | |
| more allowance for reordering | 2,066 ms, 73.7 | |
| both | 2,067 ms, 73.6 | 1,754 ms, 0 |

So the guess was half wrong. The window did close, but the allowance alone cures it, and that leaves the window's view of delay as it was.
Reordered packets were declared lost, that loss held the window at ten packets, and the busiest destinations' links could not keep up.

## Loss detection

It is now by time alone, with a margin of four mean deviations or of the reordering that has been seen, whichever is more. Two details mattered:

- **Most links are too young to know their jitter.** RFC 9002 starts the deviation at half the round trip, which would make a first loss cost three round
  trips. A new link starts from the mean over the router's links instead.
- **Acks are reordered too.** At first an ack counted only in the newest packet. Behind a stream of data most acks are overtaken by packets that carry none,
  so now only a newer *ack* voids one (`DeliveryTest`).

## Two controllers

Both are in `4b8bcdf`, where `CongestionWindow.create` chooses. Both leave a window alone unless it was filled, and shrink it above 25% loss.

- **By queueing delay**, like Copa and LEDBAT: the least one-way delay of a round, less the measured jitter, is steered to 50 ms.
- **By delivery rate**, like BBR: twice the highest recent rate times the least round trip, with no regard to delay, and a drain every 10 s. It has no pacer of its own, as BBR has.

A server sends flat out into a downlink for 40 s (`CongestionTest`). Each cell has the share of the line used, the mean queue in ms, and resends per frame.

| path | by delay | by rate |
| --- | --- | --- |
| clean, 8 Mbit/s, 100 ms | 1.00, 55, 0.00 | 0.99, 189, 0.00 |
| 60 ms of reordering | 0.99, 78, 0.02 | 0.97, 296, 0.03 |
| 100 ms of reordering, 70 of jitter, 1% loss | 0.95, 73, 0.06 | 0.88, 357, 0.11 |
| 10% loss | 1.00, 66, 0.11 | 0.99, 172, 0.11 |
| phone: 70 ms of jitter, stalls of 900 ms | 0.92, 36, 0.02 | 0.93, 322, 0.05 |
| 512 kbit/s | 1.00, 136, 0.02 | 0.99, 446, 0.01 |
| satellite, 20 Mbit/s, 700 ms | 1.00, 85, 0.04 | 0.90, 427, 0.12 |
| a buffer of 30 ms | 0.92, 18, **0.24** | 0.67, 9, **0.59** |

Whole networks, just before that commit and with the old control in tunnels and streams. The old links are those of `54efd2d`.

| p99 in ms, and messages failed | old links | by delay | by rate |
| --- | --- | --- | --- |
| `everyday`, 1,000 routers, 300 s | 1,347, 0 | 1,354, 0 | |
| the same, jitter 35 | | 1,737, 0 | |
| the same, jitter 60 (the floor is 2,181) | | 2,021, 0 | 2,029, 0 |
| `real-lines`, 1,000 routers, 300 s | 2,166, 13 | 2,044, 21 | 2,046, 9 |
| its p99.9 | 5,795 | 2,667 | 2,660 |
| `attachments`, 300 routers, 180 s | 11,483, 0 | 10,854, 0 | 13,090, 0 |

The 21 failures in `real-lines` were all lookups that found nothing. On chat the controllers tie, since a window is seldom filled. On transfers the one by rate
keeps a queue of a round trip or more in front of everything else on that line. **The one by delay was kept** (`1e4b3a2`).

## What is left

- **A buffer shorter than 50 ms** shows only by loss, and a quarter is put down to chance. A link then resends about a quarter of its frames, and takes more than TCP would.
  A target that falls with loss made that 0.21 for 0.24, and was dropped. The likely cure is to pace each link, which costs wake-ups.
- Leaving slow start by a round's *least* delay was one doubling too late, and overflowed a 200 ms buffer (`PacingTest`). It now goes by the round's last.
- No controller was run against TCP.
