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

## What the first day left

The aim was to delete five limiters. Only the lookups' bucket is gone, with `LookupOrder`.

| what | why it is still there | next step |
| --- | --- | --- |
| `LookupPacer` | Not reached | One search for each peer, with one backoff, in place of one for each stream. `LookupWaiters` would become its list of callers. Promise 4's sum rests on its pauses |
| `RetryBudget` | It limits a few streams' retries among queues, where `RetryQueue` bounds the work of thousands | Make it the first stage of `RetryQueue` |
| `OverloadBreaker` | It reacts to routers that are short of CPU, which no rate shows until messages have been lost | Try without it on `scenarios/starved/` |
| `SessionInitPacer` | Most of it is the protocol for [a busy peer](crowds.md): its share, and its proofs of work. Only its backoff is a limiter | Put that backoff under the peer's allowance |
| `TunnelRpcClient`'s bucket for publications | They go through another pool than lookups, and cannot wait in a queue | |
| the byte streams' `SendWindows` | It does what `PeerAllowances` now does, by receipts | Delete it, and measure downloads on real processes |

Two changes were written and landed only on the second day: "Refill a peer's retry budget by what arrives, and not by what is sent" and "Never take a lane to be faster than its line". Together they fail `SteadyLoadTest.whenNothingGetsThroughTheQueuesMostMessagesAreRefused`, which the second cannot affect. The rest of `core`'s tests and the simulator's pass. They also lack `outage`, `--explore` and real processes.

Also open: [narrow downlinks](../bugs/narrow-line-resets-parallel-downloads.md), and [surges](../bugs/surge-fails-ordinary-messages.md). In one real run of `surge`, 144 of 2,295 ordinary messages failed, which is within the earlier runs' range. Its lines are full of other routers' cells, which these rates do not foresee.

## The second day

2027-01-10, on four cores of a machine with a load over 100. One run for each figure.

### A window for the peer, for narrow downlinks

A trace showed 700 datagrams sent for 260 that were needed. Each new lease brought a window of its own, the receiver closed the tunnels that these filled, and timeouts sent the same again.

| `sim --explore --loads`, seeds 2,001 to 2,400. Each row adds to those above | seeds that fail | of them, downlinks |
| --- | --- | --- |
| as the first day left it | 29 | 15 |
| `DeliveryWindow`, and a lane never taken to be faster than its line | 15 | 2 |

The rest was tuned on the seeds that still failed, so it has no row.

- The window shrinks at a timeout. That had to be limited to a stream with many datagrams in flight, or `IdleStreamsTest` failed: dropped session inits are no sign of a queue.
- An inbound tunnel is kept while nearly all cells come through tunnels with a queue. **Wrong guess:** that its guard would be the one to report. Credit shrinks to three cells there, and the queue stands in the modem.
- A rate is measured without the weight of unanswered streams. With it, twenty new streams made a path seem three times as fast.
- "Busy" twice in 9 s failed a stream that had only waited behind our own.
- A line that measures the least rate counts half, and so does an untested estimate for transfers. **Lost:** a lower least rate in the estimator, which failed five tests of links and tunnels.
- An idle line opens the window for conversations too. **Lost:** no shrinking of that window for our own line. It cured the same seeds, but in the surge below 100 messages failed where 3 had.

### The surge

Counts for each destination on real processes showed the cause. From 20 s on, the crowd sent 57 to 81 kB/s **in the lane of conversations**, as much as all ordinary senders. Its windows for transfers carried 122 bytes a second, so all that had been accepted caught up there.
It had been accepted because an idle window hears no report, and opens. So admission now goes by what transfers have really got, for as long as reports keep coming.

| `Surge(1_000)` in virtual time, four seeds, about 2,500 ordinary messages each | failed |
| --- | --- |
| before | 659; 84; 831; 610 |
| no crowd | 0; 0; 0; 0 |
| a known rate only while congestion is widespread, and one transfer for a newcomer | 301; 86; 361; 304 |
| a known rate after any two reports, and one transfer for a newcomer | 0; 0; 0; 3 |
| the same, and a trial after 25 s | 0; 0; 0; 3 |
| that, but three reports are needed | 0; 47; 115; 192 |
| that, without the rule for a newcomer | 87; 100; 10; 183 |
| **as kept:** the rule for a newcomer only on a busy line, since five tests need a quiet newcomer's burst accepted | 0; 46; 0; 0 |
| as kept, but inbound tunnels' reports do not count | 0; 54; 220; 0 |

The price is that a first long message among persistent reports waits up to 25 s.

### What went

| what | in its place |
| --- | --- |
| `LookupPacer`, `LookupWaiters`, a peer's turns for lookups | `PeerSearches`: one search for each peer |
| `RetryBudget` | The first stage of `RetryQueue`, refilled by acknowledgements. With one search, `SteadyLoadTest` passes |
| `OverloadBreaker` | Its condition, as one case of an unknown rate in `Admission`, with the trial that transfers have. The class is gone, but `Load`'s sign is still needed: a destination that sends one message a minute measures nothing |
| `TunnelRpcClient`'s bucket | A round of publication goes to a quorum while the tunnels are jammed |
| `SendWindows`, `Unconfirmed` | Nothing. `PeerAllowances` does the same |
| a lookup's third and fourth request in later rounds | Nothing |

`DeliveryWindow` is new, so the count of limiters has fallen by five, and the lines of code have not.

**`SessionInitPacer`'s backoff stays.** Tried: after "busy", the lease is backed off as a dead one is, and the pacer has no pause of its own. Of 42 tests of busy peers two failed, narrowly:
`LoadTest.overloadNeitherCollapsesNorLasts` delivered 0.73 where 0.75 is due, and `FullGatewaysTest.norWhenBacklogsWaitForRoom` had 187 for under 186. Three leases that each back off give three times the tries. Next: one backoff for the peer, in `PeerFlow`, judged on `crowd.json`.

### A long list on a narrow line

Of 3,012 addresses 12 are live, on 128 or 256 kbit/s. The search fails a seed if none of those is accepted, and that is most of what it still finds. All are refused explicitly.

Only a lookup tells the live from the dead, and 128 kbit/s carry 17 requests a second. Even with one request for each, in all of an application's 55 s, 935 are tried, and one run in 90 has no live one among them. One request is not enough, either: in these small networks a live address often has one miss, and sometimes two.

**Tried:** a stream no longer counts for admission after its first miss. That accepted 334 and not 121, of which still none was live. And on 256 kbit/s it accepted 990 of 1,000, so that 2 or 3 live ones timed out behind them. It was not kept, and the judge was not changed.
What was kept is two more levels in `LookupQueue`, so that all get a third and fourth request before any gets its eight.

### Where it stands

**`sim --explore --loads`, new seeds 10,001 to 13,000: 49 fail,** where the first day's code failed 29 of 400. In 37 it is the long list above. In [the other 12](../bugs/rare-timeouts-on-the-narrowest-lines.md) an accepted message fails.

Simulated, 150 routers. Only seeds 12 and 13 of `everyday` compare this change with its parent; the other rows differ by other commits too. No message failed.

| p50 and p99, ms | before | after |
| --- | --- | --- |
| `everyday`, seed 11 | 558; 1,171 | 568; 1,181 |
| seed 12 | 624; 1,302 | 628; 1,301 |
| seed 13 | 667; 1,380 | 666; 1,376 |
| `outage`, seed 11, on a draft | 613; 2,303 | 624; 2,106 |
| seed 12 | 653; 3,182 | 662; 3,135 |
| `attachments`, 80 routers, seed 11 | 2,872; 11,907 | 2,913; 11,903 |

Not reached: a network that never has enough CPU, [receipts as a surge begins](../bugs/goodput-falls-as-a-surge-begins.md), and downloads by SOCKS to a narrow line on real processes.
In the surge's first ten seconds, the crowd's publications take 120 to 140 kB/s and its builds more, while ordinary messages fall to a third or less. Neither has a window, so that is where to look.

## The third day

2027-01-10, on three cores. [Byte streams](../bugs/byte-streams-hang-under-faults.md) now have a limit on their wait too.

### Bursts to and from 128 kbit/s

The search fails one seed in 250, and every commit reshuffles which. So it cannot compare two designs. These figures are from its networks, with every narrow line at 128 kbit/s and one kind of burst, where a third of the runs failed.
Traces of seven failures showed five causes.

1. **The first burst was sent twice.** New streams have no sample of their own, so about 30 timed out together after 1.5 s. 140 kB became 280, which is 25 s of the line. A timeout now allows for what other streams have put before it.
2. **Later messages passed the first ones.** Those had met "busy", and waited at shut windows. The rate that the later ones measured let still more in. Admission now also goes by the age of the peer's oldest message.
3. **An unanswered stream kept leases that the peer had left,** for 40 s, since only a timeout or a backoff made it look again.
4. **"Busy for 9 s" counted the time behind our own streams,** in which it had made no try.
5. **A packet train measured 670 kbit/s** on an unstated line of 128, so three uploads were accepted where one fits. An untested estimate counted half, and only for transfers. It now counts an eighth, for both lanes.

| 100 new streams of 3 kB, seeds 1 to 16 | runs that fail | messages that fail | that take over 35 s | accepted |
| --- | --- | --- | --- | --- |
| before | 6 | 23 | 92 | 761 |
| 3, and a timeout waits while earlier datagrams arrive at the same lease (**not kept**: answers from such a line are too far apart) | 1 | 1 | 89 | 848 |
| 3, and a first draft of 1 | 2 | 4 | 107 | 899 |
| 3, and 2 by the age of unsent fragments | 3 | 3 | 3 | 652 |
| both drafts, and 3 | 0 | 0 | 6 | 812 |
| that, but by the age of whatever has yet to arrive | 0 | 0 | 0 | 747 |

On seeds 17 to 32, which were new, 12 of those messages failed before, and none with the last row's code. Of twenty streams with three messages of 40 kB each, 3 failed before and none after, but the slowest still took 44 s.

**Failed:** rule 2 without the need for a gateway's report refused honest messages beside floods and silent peers, in seven tests. Counting a stream's own messages refused a lone transfer on a fast line.
"Busy" was also excused by any acknowledgement from the peer, and `FullGatewaysTest` then had 399 timeouts where under 227 are due.

**What is left** is the first allowance itself. 256 KiB are 22 s of such a line, the receiver may close the tunnels that hold them, and after "busy" the leases' windows stay shut for 5 to 10 s while the line is idle.

### The surge

In `Surge(1_000)`, counting each destination's bytes and builds showed two separate causes.

| seeds 0 to 3 | p99 of ordinary messages, s | not delivered by the end |
| --- | --- | --- |
| as it is | 44; endless; endless; 54 | 12; 356; 33; 0 |
| a crowd that sends nothing | 39; 31; 30; 22 | none |
| trials begin at random, after 25 to 50 s (**lost**) | all endless | 246; 612; 40; 42 |
| a trial does not catch up as a conversation (not kept) | 41; endless; 33; 54 | 2; 301; 0; 0 |

- **The wait comes from builds,** so no change to admission can pass `SurgeTest.norOnLinesOfHalfTheRate`. Seventy newcomers started 1,955 builds in 20 s, of which 1,618 were refused. Builds are signals, which may take half of every line, and ordinary messages fell to half.
- **The failures come from trials.** All seventy begin one after 25 s, and 20 s later those take half of the conversations' lane. Stopping that helps little, and a lone sender among lasting queues would then never get a long message through.

Next: fewer tries at a build for a destination that has never had a tunnel, while relays refuse for bandwidth. And one trial at a time for a router, if its destinations may share that.

Both designs are commit d8c868726, with the drivers of all of this day's figures.

### One pause for a busy peer

Commit fcfe74d8d, on the branch `one-pause-for-a-peer`, moves `SessionInitPacer`'s backoff into `RetryQueue`: all new streams to a peer share one pause, and any one's success ends it. For a lone stream nothing changes.
It spends none of the budget, or one lying gateway could slow the peer's open streams. The 61 tests of busy peers and floods pass. It lacks `scenarios/crowd.json` and the lab's tests.
