# One admission

2027-01-09. Simulated with stand-in cryptography, unless it says real. One run for each figure, on a busy machine.

## The problem

Accepted messages failed with no fault at all: [parallel uploads](../bugs/parallel-uploads-all-time-out.md), [a mailing list](../bugs/offline-addresses-starve-live-ones.md), [beside a dead peer](../bugs/dead-peer-stalls-the-router.md),
[to a slow reader](../bugs/two-senders-fail-a-steady-reader.md) and [to a narrow line](../bugs/narrow-line-resets-parallel-downloads.md). [The one controller](one-controller.md) reacts to queues that relays report, and all of these are decided before the first report.

No search had found them, since traffic was a Poisson process that gave no destination more than a few messages at once. So the search came first: `./hollowmere sim --explore --loads`. Of seeds 1 to 60, 34 failed.

## What each change gained

Each row adds to those above. The seeds are 1 to 60, on which the changes were tuned.

| change | seeds that fail | else |
| --- | --- | --- |
| 4498513b | 34 | |
| lookups queue, on a budget that replies refill | not run alone | of six lists with 100 to 10,000 dead addresses, four failed before and none after |
| the line's known rate, and an allowance for each peer | 12 | no upload fails but one, on 128 kbit/s. Six of the twelve are slow readers, and five narrow downlinks |
| late transfers go by deadline | 12 | that upload fails 2 messages, not 4 |
| a stated window for a slow reader; an unanswered stream weighs eight datagrams | 2 of 16 that were run again | no slow reader fails. Three bursts of new streams to 128 kbit/s fail 0, 33 and 21 messages, where they failed 36, 97 and 84 |

On seeds 1,001 to 1,200, which were new, **99 failed before and 13 fail now.**

| seeds | what fails | cause |
| --- | --- | --- |
| 1035, 1036, 1039, 1045, 1196 | 1 to 11 messages to a narrow downlink | [Open](../bugs/narrow-line-resets-parallel-downloads.md) |
| 1006, 1190 | uploads on an unstated line | The lane measured 134 kB/s on a line of 62, since wide tunnels take a burst at once. Capping it by the line cures both (see below) |
| 1057, 1090 | one upload on an unstated line of 128 kbit/s | The links never estimate a line under 200 kbit/s, so two messages are accepted where one fits |
| 1027, 1040, 1042, 1130 | no message to 12 live addresses among 3,000 dead ones is accepted, on 128 or 256 kbit/s | Only 150 to 300 of the list are accepted in its 30 s, since the denials take the line. Denials should wait while new streams do |

## Rates

[The protocol](../../docs/protocol/streams.md#congestion-and-overload) has the rules. There are two places where a burst can be too much, and each has a rate that outlasts a pause.

- **Our own line.** The links already know what it carries. A second estimate in each destination was not built.
- **The path to a peer.** Its rate is measured from end to end, over the time for which it had a backlog. That is only a lower bound, since a short backlog is limited by the round trip. Ten seconds of it are many round trips, so on a fast path the allowance grows tenfold in each.

**A transfer that is alone is not judged by a remembered rate,** only by the operator's limit and by present queues. Otherwise one bad minute, or a move from a mobile line to a fast one, would refuse every long message for good, since nothing would measure again.
The price is that a lone message which an unstated line cannot carry still times out.

**Deadlines order only late transfers.** Pure earliest-deadline-first would put a small page behind ten seconds of someone's download. Turns are kept until a message is 15 s old, which admission makes rare.

**Cost.** A first burst to one peer takes a round trip more beyond 256 KiB, or beyond about 26 new streams. Six messages of 175 kB between wide lines took 1.6 s, and 1.3 before.
On a line of 256 kbit/s, 500 new streams used to deliver 468 and time out 32. They now deliver 386, and 114 are refused after 30 s.

## Lookups

`LookupQueue` replaces `LookupOrder`, the bucket for retries, and turning lookups away at 512.

| 12 online addresses among | before: online; offline with `not_found` | after |
| --- | --- | --- |
| 3,000, on 100 Mbit/s, 10 ms | 8, within 40 s; 11 | 12, within 2.2 s; all, within 4.3 s |
| 3,000, on 100 Mbit/s, 120 ms | 3, within 43 s; 15 | 12, within 7.9 s; all, within 12 s |
| 10,000, on 100 Mbit/s, 40 ms | 2, within 41 s; 79 | 12, within 8.3 s; all, within 13 s |
| 3,000, on 4 Mbit/s | 8, within 45 s; 12 | 12, within 12 s; all, within 39 s |
| 100, on 128 kbit/s | 12, within 13 s; 16 | 12, within 16 s; 64 |

A lookup's 9 s stop while it waits for its turn. If they ran on, the oldest would get its turn just as it expired, and begin again at the back.

## A dead peer

- After 512 failures with no answer, streams rest, and twenty a second try for all (`RetryQueue`). Any answer wakes them all, so a live peer is treated as before.
- A stream hears once that a lease is gone, and a lookup's result goes only to the streams for which it is newer (`LookupWaiters`).
- The scheduler ends its round after 1,024 turns, and work on all streams goes in slices of 512 (`Slices`).

These were measured only together.

## A slow reader

Only the receiver knows how many streams wait for its application, so it states the window (`ReaderShares`). [An earlier try](../bugs/two-senders-fail-a-steady-reader.md) sent one bit, and left the first sender nearly all of the reader's time.
The window shares the ACK's field for a loan, since a reader that is behind lends nothing. No datagram grows.

## What did not change

`./hollowmere sim scenarios/NAME.json --routers 150 --set warmup_s=60`, with `--duration` 150 for `everyday` and 280 for `outage`. No message failed in either.

| p99 of the wait, ms | before | after |
| --- | --- | --- |
| `everyday`, seeds 11 and 12 | 1,176; 1,305 | the same |
| `outage`, seeds 11 to 18 | 2,402; 3,417; 2,265; 3,090; 2,305; 2,604; 1,932; 2,847 | 2,426; 2,978; 2,492; 2,666; 2,253; 2,465; 2,027; 2,845 |

Seeds 1 to 300 of `--explore` keep every promise. Seed 2's first redrawn plan used to break promise 5, and admission has no part in that. Its router 17 is [isolated behind NAT](../../docs/promises.md#the-one-case-that-no-design-passes), and so few floodfills are left
that they will not deny an address. Messages to it therefore time out. The search now counts isolation as a fault, as it did for promise 4.

## What is left

The aim was to delete five limiters. Only the lookups' bucket is gone, with `LookupOrder`.

| what | why it is still there | next step |
| --- | --- | --- |
| `LookupPacer` | Not reached | One search for each peer, with one backoff, in place of one for each stream. `LookupWaiters` would become its list of callers. Promise 4's sum rests on its pauses |
| `RetryBudget` | It limits a few streams' retries among queues, where `RetryQueue` bounds the work of thousands | Make it the first stage of `RetryQueue` |
| `OverloadBreaker` | It reacts to routers that are short of CPU, which no rate shows until messages have been lost | Try without it on `scenarios/starved/` |
| `SessionInitPacer` | Most of it is the protocol for [a busy peer](crowds.md): its share, and its proofs of work. Only its backoff is a limiter | Put that backoff under the peer's allowance |
| `TunnelRpcClient`'s bucket for publications | They go through another pool than lookups, and cannot wait in a queue | |
| the byte streams' `SendWindows` | It does what `PeerAllowances` now does, by receipts | Delete it, and measure downloads on real processes |

Two changes are written and have not landed: "Refill a peer's retry budget by what arrives, and not by what is sent" and "Never take a lane to be faster than its line". Together they fail `SteadyLoadTest.whenNothingGetsThroughTheQueuesMostMessagesAreRefused`, which the second cannot affect. The rest of `core`'s tests and the simulator's pass. They also lack `outage`, `--explore` and real processes.

Also open: [narrow downlinks](../bugs/narrow-line-resets-parallel-downloads.md), and [surges](../bugs/surge-fails-ordinary-messages.md). In one real run of `surge`, 144 of 2,295 ordinary messages failed, which is within the earlier runs' range. Its lines are full of other routers' cells, which these rates do not foresee.
