# Byte streams in one flight

2027-01-10. It follows [a long message in one flight](long-messages.md). Times are in seconds, from a line of 100 Mbit/s, on `scenarios/transfers/internet.json`.

## The problem, and the limits

1 MiB took 2.4 s by SOCKS, about 4 by SAM, and 1.5 by the socket. 200 MB took 36 to over 60 s by SOCKS.

| | the limit | how it is counted |
| --- | --- | --- |
| 1 MiB by SOCKS or the socket | 1.45 | a round trip of 0.7, and 1,150 cells through two small tunnels, which each pass 770 a second |
| by SAM, from the caller | 2.1 | one round trip more, since a responder's first credit is 64 KiB |
| 200 MB | 23.7 | 22.6 on the line, and about a second until wide tunnels serve |

## Where the time went

Throwaway traces of every write, grant and refusal, on real routers. This is one download of 1 MiB by SOCKS, of 2.52 s.

| from | for | |
| --- | --- | --- |
| 0 | 0.38 | the request, with the session init. No round trip is spent before it |
| 0.38 | 0.14 | 260 kB leave in the first flight |
| 0.52 | **0.58** | nothing leaves: the peer's allowance is 256 KiB until the first ACK. One long message passes it, and 64 frames did not |
| 1.10 | 0.22 | 500 kB more, up to the credit. That was 763 kB, since two finished connections still had their opening credit |
| 1.32 | **0.73** | the last 285 kB wait for three grants |
| 2.05 | 0.47 | the last cells cross |

An upload by SAM spent two round trips on its first 200 kB, and had 600 kB out after three.

In 200 MB, the sender stood idle for about 2.5 s at a time, up to five times in one simulated transfer. A receiver dropped any datagram that 7,168 others had overtaken, which is 0.7 s of this line, and two routes' queues can differ by more.
A few such datagrams are enough: all later messages wait behind them, the window fills, and only a timeout sends them again. Three transfers had about 16,000 such drops.

## The changes

1. **While a first flight is under way to a broadband lease, the peer's allowance is the flight's 1.25 MiB.** A narrow peer still gets 256 KiB.
2. **A connection whose peer has finished gives its unused credit back.**
3. **A connection gets opening credit when it first has read 32 KiB**, of a sixteenth of the memory for windows: 1 MiB, or 256 KiB at a hidden site. **This was [taken back](../bugs/opening-credit-shows-other-uploads.md),** so the figures for SAM below no longer hold.
4. **A stream that brings a transfer has a replay window of 32,768**, which is more than it can have in flight. The 3.2 kB count in its weight, and it gives them back when it is shrunk.

| simulated, in messages of 16 KiB | without | with |
| --- | --- | --- |
| 1: the median of 21 transfers of 1 MiB. One long message took 1.58 | 2.06 | 1.67 |
| 4: the mean of 17 transfers of 100 MB that had a wide path, on four seeds. The line needs 11.3 | 18.6 | 16.0 |

The simulator has no byte streams, so 2 and 3 were timed only together with the others.

## Real

`b664abbb` and `2f89b1b2` in turn, three times, on 32 cores of an AMD EPYC, with eight networks side by side. Each had 36 routers on three cores, or 60 on seven for 200 MB, and `--set warmup_s=12`. The seeds were 311 to 383, and none was tuned on.
Each figure is the median of seven pairs. **The host withheld much CPU in the first three of the six runs.** Some seeds drew too few fast lines, or ran out of time, and have no figure.

| | `b664abbb` | `2f89b1b2` |
| --- | --- | --- |
| 1 MiB by SOCKS | 2.63; 2.54; 2.32; and 2.28 on a fourth seed | 1.63; 1.48; **1.81**; and 1.56 |
| all 28 of those: median; slowest | 2.33; 3.67 | 1.58; 2.16 |
| 1 MiB by the socket | 1.85; 1.62 | 1.46; 1.49 |
| by SAM | out of time; 3.86 | 2.39; 2.82 |
| 400 kB by SOCKS | 1.85 | 1.64 |
| by the socket | 1.16; 1.02 | 0.99; 1.01 |
| 3 MB by SAM | 5.34; out of time; 3.48 | 3.91; 3.65; 2.46 |
| 200 MB by SOCKS, each transfer: the first run | over 62, 48.8, 42.8, 46.5 | over 62, out of time, 48.3, 41.5 |
| the second | 37.3, 28.5, 35.8, 41.7 | 25.0, 24.8, 33.6, 27.0 |
| the third, which was quiet for both | 27.2, 35.9, 45.4, 28.1 | 27.1, 29.2, 25.5, 29.0 |

`2f89b1b2` had changes 1, 2 and 4, and the first three of the designs that lost.

Without the first two of those, at `f295fa33`, 32 routers on four busy cores gave these medians of five pairs: 1 MiB took 1.52 by SOCKS and 2.34 by SAM, and 3 MB 2.84 and 3.62.

The code as it stayed, `a07b7fa8`, then ran in turn with `b664abbb` on four cores of a shared machine, with `--routers 30 --line server --pairs 5` and the seeds 401 to 403.
The medians for 1 MiB by SOCKS were 2.60, 2.28 and 2.95 before, and 1.64, **1.82** and **2.08** after. Those networks' round trips were 0.63, 0.56 and 0.74 s, and the slow transfers were not traced.

**So the aim of 1.7 s is missed in three runs of seven.** The median of the first 28 transfers is 1.58, and that of these 15 is 1.82.

## What lost

| | | |
| --- | --- | --- |
| Windows that grow by twelve times what was read, `2f89b1b2` | not timed apart | What a stalled reader's kernel takes then earns the widest window, which failed `AbandonedStreamTest` |
| A wide window that grows by a fifth, and does not double, after a report, `2f89b1b2` | 100 MB: 16.7 against 16.0, in 17 transfers | no gain |
| Opening credit of 1 MiB at every site, `f295fa33` | | A hidden site has 4 MiB, so any other upload cut that credit short, and showed in it |
| Frames of 64 KiB | 1 MiB: a mean of 1.71 against 1.72, in 82 transfers | no gain |
| Three parity fragments for a frame, and not two | 1.73 | no gain |
| The lease with the least in flight, weighted by its round trip, as well | 100 MB: within the spread of change 4 alone | One transfer of 200 MB went from 26 to 35 s, probably since its second lease shared a relay with the sender's tunnels |
| Resending at once what no ACK can cover any more, in place of change 4 | 200 MB: 45.0 against 37.1, on the one pair of five that stalled | The drop and its round trip remain |

The last two are switches in `90796c96`. The frames were `--message 64KiB`, and the parity one word. Two suspects showed in no trace: the proxy's buffers, and a round trip before the first byte.

## What stands in the way

- **1 MiB** is within a tenth of its limit at the median of the 28. Single transfers take 1.3 to 2.7 s. In the two slow downloads that were traced, the sender was done by 1.2 s, and cells arrived at about half of the usual rate. One relay on both routes would do that; the paths were not recorded.
  More needs a third tunnel at both ends, [which every router would pay for all day](long-messages.md#more-tunnels-against-wide-ones).
- **SAM's round trip** is the 64 KiB that every connection may send unasked. Those are not reserved, so more would let a few stalled connections overbook a site.
- **200 MB without a wide path** gets 1,000 to 3,000 cells a second, so 75 to 220 s. Among 60 simulated routers, 7 of 18 transfers had none: three at the sender, and four at the receiver. None of the 12 among 80 routers on two other seeds did.
  A wide path needs a wide guard, and no guard is drawn for a transfer, since any peer could then make a router draw them. The real transfer that took over 62 s with both versions was not traced.

## Taken back

The larger first allowance [timed out accepted messages](../bugs/download-to-a-throttled-line.md) in two ways, and the opening credit [leaked](../bugs/opening-credit-shows-other-uploads.md). Both are gone, so the aim of 1.7 s for 1 MiB is missed.
What stands in the way is the round trip in which a sender learns the receiver's rate. The figures above show that it is most of the gap. To save it safely, the receiver must state its present downlink when it opens the connection.
