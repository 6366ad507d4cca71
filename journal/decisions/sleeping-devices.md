# Devices that sleep

**The problem.** An idle client cost 25 MB a day and four tunnels or more, even with [gossip by ids](gossip-by-ids.md). A million of them would need four million tunnels, and 22,000 relays have room for two or three, of which published addresses take over one.
The targets were 12 MB a day with the full directory (5 if possible), and 100 waiting messages within 5 s of waking, at the p99.

## Where sleep lives

| option | |
| --- | --- |
| Teach each layer to rest | Links, gossip, the clock, guards, proxies and pools all have timers. Silence would rest on every one of them, and on each that is added later |
| A new router for each call, given the last one's table | Silent by construction. But each limit that counts minutes or hours would begin anew 96 times a day: guards' counts of failures, which stop path bias; the budget of removals without a ping; the stand-ins that have seen the address |
| **Give the router no turns** | Also silent by construction, and nothing is forgotten. To the layers it is a pause, which they already survive: every timer is due once. Chosen |
| The same, with its clock stopped too | It would look like a suspend. But a limit of ten minutes would then last for 46 calls |

Three things had to be told of a wake. The clock doubts the time, since a machine can be paused with both clocks standing still. The search for stand-ins does not count the sleep as an outage. And the guards are dialled.

After an hour without the network the router is replaced, and joins as after a restart. By then an eighth of the table has gone, which is the most that a router removes without pinging each entry. A start also already copes with guards and peers that are all dead.

Destinations are hosted anew for each call, under a handle that lasts. Streams could have been kept, but the peer would hold dead leases, and would resend into them for a minute. So a stream that has carried a message ends with its call.
Promise 1 needs no new rule: a stream has no room until a call has tunnels, and a call does not end while a message lacks its outcome.

## When it calls

Gaps are uniform, from half to one and a half times the mean, and count from when the last call was due. Exponential gaps would hide the phase too, but whoever could use the phase sees the calls themselves, and one gap in 55 would be over an hour.
`wake` does not move the schedule, or later calls would show it.

A call lasts a whole number of steps of 10 s. Padding its bytes was left out: one letter is 2.4 kB, and to hide even ten at each call would add a fifth.

A publishing `open` is refused, and not quietly made unpublished: a program that listens would wait for ever. `--socks` is refused, since each page would either wait for minutes, or be a `wake`.

## What a call costs

`./hollowmere lab wakes scenarios/transfers/wakes.json` has 40 real processes on four cores, with `everyday`'s delays. Eight sleep. Each message has 200 bytes, and is a letter of 2.4 kB.

| | first run, 16 calls | second run, 24 calls |
| --- | --- | --- |
| a call with no mail, median | 83 kB | 72 kB |
| 100 messages: median, and worst | 5.8 s, 7.8 s | 2.6 s, 4.6 s |

Twenty-four calls are too few for a p99. Between the runs, a poll's first page became large, which saves two round trips. Tunnels were no longer built for the mailbox's idle address, and guards were dialled while the time was asked. Those three were not timed apart.
The simulator gives 73 kB for a call with no mail on the same network.

| | kB a call | how it is known |
| --- | --- | --- |
| the full directory: 90 floodfills come and 90 go, three lists of relays, and the time | 56 to 68 | `FullTableTest` |
| saved: a destination fetches no lists of its own in a short call | about 10 | arithmetic |
| saved: verifiers get no digests of buckets that the answer never reached | 0 to 4 | `FullTableTest` |
| saved: a guard that is long dead is dialled ever more seldom | up to 35, after a day of `everyday`'s churn | arithmetic. No run was so long |

**The target of 12 MB a day is missed.** With the full table the simulator reports 14.4, for 69 devices and 137 calls:

    ./hollowmere sim scenarios/cost/sleepers.json --routers 2800 --set floodfill_share=0.857 --set churn_per_hour=0.146 --set warmup_s=100 --duration 1800

Churn begins only with the traffic, so that is too low. A call took 134 kB in the first quarter of an hour, and 170 in the second, which is **16 MB a day**. It may rise further as the sample of relays ages. No call failed, and the p99 from waking to the hosts' answers was 3.0 s.

Adding the parts above had predicted 125 kB. The directory is half of what is received, and the excess has not been traced. These are the suspects:
- `FullTableTest`'s floodfills all hold one table. Real ones differ, so verifiers disagree, and the same change is fetched again.
- `TableMonitor`'s cross-check is due at every second call, and compares the whole table beside the usual round.
- This scenario has few plain relays, and so short lists, of which a router fetches more.
- One build in eleven met a dead hop.

**5 MB a day is out of this design's reach.** That is 52 kB a call, and tunnels, three lookups and three handshakes with hosts take more by themselves. Comparing the table at every second call would save only 10.
What could be tried next: ask two hosts and hedge with the third, and resume a session with a host, so that its prekey need not be fetched.

## A call, traced

**A device now costs about 12.3 MB a day in that scenario once churn has reached it, and so still misses the target.** Over a whole run of 2,700 s the report says 11.5, which includes the cheap first calls. These runs used [a shortcut](a-sources-start.md#how-it-was-measured) for the floodfills' gossip. On the old code that gave 173 kB a call, where the whole simulator gave 170.

| kB a call | before, 32 calls | after, 128 |
| --- | --- | --- |
| comparisons of the table | 25.5 | 11.2 |
| new router infos; 90 take 13.7 | 23.4 | 14.7 |
| verifiers | 14.7 | 5.8 |
| lists of relays | 1.7 | 1.6 |
| all else: tunnels, lookups, polls, the time, and every header | 108 | 95 |
| in all | 173 | 128.5 |

The excess was overlap. An answer stops after 400 entries, and the rest was left to hurried rounds, which began before the last had been verified. A round that had not finished counted as silent, so the next asked four peers. The cross-check ran beside them.
Now the router asks for the remaining buckets at once, hurries no round, and cross-checks 7 s later. Those were not measured apart. `FullTableTest` had missed it because its round trip was 50 ms. Progress of gossip also sent a second batch of pings in a third of the calls.
The whole simulator, stopped after 910 s of churn, gave 124 kB for its last 20 calls.

**The real figure would be higher.** With 22,000 relays three lists take 12 kB, which makes 13.3 MB a day by arithmetic. Two builds a call already meet a dead hop, and no run was long enough to show where that ends.

A call takes 83 kB when nothing has changed, and the table's changes take at least 14 more. What remains are trades, each measured on part of the devices of one run:

| option | saves | why not |
| --- | --- | --- |
| A device's new destinations send no second copies of first messages, and no third lookup | 17 kB, which would about meet the target | Its table is 4% dead when it looks the hosts up, and waking has only 0.4 s to spare of its 5 s. The effect on that p99 was not measured. Doing it only in scheduled calls would show which calls the user caused |
| Four tunnels in place of eight | 8 kB | Guards could tell a call that sends a letter from one that does not |

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
