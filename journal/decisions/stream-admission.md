# Admission that cannot shut a peer out

2027-01-05

Everything here is simulated. It replaces the "usual rate" rules of [congestion control](congestion-control.md).

**The problem.** A sender that was limited after a surge refused its own probes to a restarted peer for over 45 s, which was the main cause of misses of promise 4.
The same rules refused streams on calm networks, with no sign of harm. Two tests had been loosened or deleted around this.

**What a review had found.** Every limit with no memory of the usual load lost: with none, `overload` at 300 routers times out 56,755 messages against 1,612, and rules in the
style of Vegas or AIMD either did as badly or refused up to half of a bystander's chat. So the limit stays the last minute's rate, applied only on evidence of harm, with a backlog before any refusal.

## Bounding one peer's wait

In `overload` a destination asks for 0.22 streams a second, each to another peer, and the network can carry about 0.06. So no rule can give *every* peer a turn in 4 s. The options:

| who gets a turn | why not |
| --- | --- |
| any stream that has waited 4 s | that is no admission at all (arithmetic) |
| the same, but only for its first message | first contacts are the dearest messages, and would about double the load (arithmetic) |
| a peer whose lease set shows a young incarnation | every waiting stream would need a lookup, about half as much load again (arithmetic) |
| **a peer asked for three times, each within 5 s of the last; or one whose restart ended a stream** | built: `StarvationGuard` |

An application that asks once and waits is not covered: its stream waits up to 30 s. The eight seeds of the fault search that had shown this cause then restarted in at most 25.5 s
(`sim --explore --seed S` at `dfc9869`, for 4000481, 5005650, 5100372, 5103068, 5104000, 5107415, 5108814 and 5108972).

To meet the old test again, the limit is lifted 20 s after the last report of a queue, and the one stream that an idle destination may always start is part of the limiter.
I had expected the early lifting to make `overload` oscillate. It did not.

## A bucket, not a window

The prototype allowed two streams in twice the mean gap. That refuses a steady sender at its own average, since its streams come unevenly: in `OverloadTest` 25 to 52 of about 190 chats had no
room, and 2 seeds of 10 failed. With a token bucket of 3 s, 0 to 3 had none, and confirmations during the surge went from 19 to 22 a second to 24 to 27, as before it.

## What it costs in overload

`overload` at 700 routers, with a traffic of 170 s and its events moved up to match; seeds 7 and 8:

| | confirmed | timed out |
| --- | --- | --- |
| `15ca741` (the review's figures) | 170,713; 173,264 | 327; 67 |
| the prototypes | 198,209; 197,549 | 204; 36 |
| with the bound, `dfc9869` | 197,655; 197,619 | 62; 84 |
| `ef3b340`, seed 7 | 202,650 | 10 |
| `5e54944`, which checks narrowed lines with trains, seed 7 | 183,363 | 725 |
| the bucket and [the work on crowds](crowds.md), without those trains | 206,923; 207,061 | 544; 274 |
| the same with them, `5968088` | 198,859; 198,885 | 986; 171 |
| **the bucket only for frequent streams, `4ad76d9`** | **198,131; 195,315** | **26; 17** |
| the same on new seeds, 21 and 22 | 193,041; 187,196 | 5; 19 |

So the bucket had a price. Most destinations in `overload` start a stream every 20 s or more, and for them it is laxer, probably because it forgives exempt streams, which the window charges. They keep the window.
Four other guesses at the cause were wrong, on seed 7: cutting a refusing destination to a third and not a half (1,372 against 1,351),
no burst (576 against 714), harm from 0.6 s and not 1 s (900 against 714), and a smaller reserve at gateways (no change at all).

Of 30 new calm networks (`sim --explore --calm --max-routers 300 --seed 90001 --seeds 30`), 29 pass. The other was not traced.

**Still missed.** On real processes (`verify/audit/run overload --routers 20 --seed 1`, once, on a busy machine, before the last change) ordinary messages now rarely fail, but confirmations fall
to 8.0 a second in the surge's first 15 s, from 26.7 before it. [The cause was found later](surge.md).
