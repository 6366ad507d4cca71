# The audit's plans, changes and runs

The audit was written from the promises, the documents and `--help`, without reading the router's code.
This was in its README until it became a part of [the harness](../../verify/harness/README.md). [One harness](one-harness.md) gives today's names for its rules and commands.

## The plans

Applications send 8 bytes to 1 MiB, both ways. Some acknowledge late, some never, some stop reading, and some die. Messages
to mailboxes are sent again with their `key`. Three hosts are never stopped, and send the probes.

| plan | faults |
| --- | --- |
| `storm` | For `--minutes`, overlapping: SIGKILL and restart from a kept, old or empty disk; SIGSTOP for up to 79 s; cut-offs both ways and each way; partitions; loss; clocks that jump by 5 s to 25 h; garbage |
| `restarts` | 12 restarts in a healthy network, then 3 with half of the routers and of the floodfills killed a second before |
| `wiped` | The whole bootstrap list dies for good, and each host in turn loses its disk, the last with half of all routers dead. Then a dead relay comes back wiped. As a control, a wiped relay, whose new bootstrap list names no signer of a backup, must stay out |
| `overload` | Every uplink is 2,000 kbit/s, and ten more destinations on every host send as fast as they can |
| `overload_restarts` | The same surge for 80 s, during which three hosts restart |
| `crowd` | 250 new streams a second, for 40 s, to a mailbox on 1,000 kbit/s. Its router's ordinary messages do not count in `failing_is_rare` |
| `starved` | Two relays share a core with a busy loop, at a low priority, while new destinations ask for tunnels |
| `starved_early` | The same, 10 s after the load begins |
| `calm` | None, for longer than a tunnel lives, so that leases come to their end |
| `short` | One of each of the main faults |

The search covers each destination's public key, its hash, its X25519 form, its seed and its secret scalar, and a marker in
the messages' plain text: raw, as longs in either byte order (also in decimal), and in hex, base32 and base64 at every
alignment, in ASCII and UTF-16. Heap dumps include uncollected garbage.

### The audit's own tunnels

Streams resend, so an application cannot see a dropped cell. In `overload` and `starved` the audit therefore speaks
[the link](../../docs/protocol/links.md) and [tunnel](../../docs/protocol/tunnels.md) protocols itself, from those two documents. It builds
inbound tunnels of the smallest class: across all routers, three at a time, or with each starved relay in each of the three places.
It gives every gateway a full datagram a second, which stays within the reservation, and never gives one twice. Each must come out at the
near end. Only a tunnel through a starved relay may break; it must say so, and may lose only its last 20 s. The audit also asks
for one more tunnel every second, and each request must be answered. With a middle hop killed on purpose, it saw the four datagrams that were lost.

## Changes to rules and plans

Two rules could fail a faultless system, and were replaced.

**`confirmed_is_kept`** wanted the reader's `ack` for every confirmed message. A slow reader waits up to 65 s before that, and a run
ends 64 s after its load. In one `short` a message was shown 0.15 s before the load ended, on a connection that stayed open, and the audit
never acknowledged it. Now a message also counts as kept if it was shown on a connection that was still open at the end. That is as strict:
from then on only the audit's own timer decided. A message that is never shown, or is not shown again on the next connection, still fails.

**`goodput_holds`** wanted each 15 s of a surge to confirm at the rate of the 25 s before. But the chat is random, and may offer less. The
floor is now that same rate *or what the chat offered in those 15 s*, whichever is lower, so it is unchanged whenever enough was offered. *Offered* is what was
confirmed, plus every message that was refused, failed, or is over 1 s old and unconfirmed at the interval's end, plus those that a conversation
left unsent because of a failure. So a router cannot lower the floor by refusing or delaying, except that an answer is not offered until its question has come.
The crowd's confirmations count, as they did. The 1 s is tight: with no crowd, 1 interval in 18 ended with older messages waiting.

| real records of 20 or 30 routers | the old rule fails | the new rule fails |
| --- | --- | --- |
| `overload` with no crowd, seeds 11 to 16, at fa3a7b2; nothing is overdue or failed in the intervals that the old rule blames | 4 of 6 runs | none |
| their 18 intervals, one at a time, with 5% of receipts removed | 10 | the same 10 |
| … with 20% removed | 15 | the same 15 |
| … with the last 3 s of receipts held back | 16 | the same 16 |
| the seven `overload` runs that failed, [below](#the-first-full-run) | all | all |
| `overload` 21, at 16cfca2: 24.7 a second against 25.6, with nothing overdue, refused or failed | yes | no |
| `overload` 23, at 16cfca2: 22.5 a second against 28.0, with 30.7 offered | yes | yes |

**A reader who wrote neither change checked both**, from the code and the self-test, and agrees that the old rules were wrong. Each new rule fails fewer records than the old:
`confirmed_is_kept` spares only a message that its reader still holds, and `goodput_holds` only an interval in which the chat offered less than before, and no less was confirmed than it offered.
Neither hides a fault that the old rule could tell from chance; but `starved`, below, no longer starves a relay as early as 10 s after the load begins, which was not wrong. So the old plan is kept beside it, as `starved_early`.

**Left as it is: `failing_is_rare` in `short`.** It has only 14 to 212 messages to judge, so one or two failures decide it. But any allowance
would be less strict, and each failure seen was the system's. On two cores at fa3a7b2 it failed 9 of 20 runs: eight for `no_capacity` on wide
lines, and one for a small message on an open stream that was stuck for 52 s.

**Only added:** the rules `nothing_passes_a_refusal`, `closed_comes_last`, `strangers_are_answered`, `reserved_cells_arrive`, `memory_is_bounded`,
`socket_is_private` and `open_is_answered_first`; the search of `status`; and the audit's own tunnels, which add a little load. `starved` has the same 60 s of
starving, but now 35 s before it instead of 10, and then gives the relays their cores back for 50 s, so that `goodput_holds` and `waits_recover` apply. Its crowd
is mostly served, which makes the first of those easy there. Last, a router that the audit kills while reading its metrics no longer counts as the audit's own error.
And each audit now locks the lowest free block of ports. Four times, with four side by side on a machine whose ephemeral ports began at 16,384, a
router found its port taken as it started, and was blamed for it.

## The small network

```
verify/audit/small --rounds 20 --jobs 8             # 20 rounds with --testnet and 20 without: about 35 minutes
verify/audit/small --quick --mode public            # one shorter round; ./check runs this
```

This plays `scenarios/small.json` on 12 real routers, four of them floodfills. Each hosts a plain destination and a mailbox. Half of
the routers are killed, a second later one of the rest restarts, and the load goes on for 160 s more. With an odd seed the dead include all four floodfills.

Each round has a network namespace with no external route, where every router has an address in a /16 of its own: a public one when it runs without
`--testnet`. Packets pass through a TUN device, which adds the scenario's distances, jitter and loss. So it needs `unshare`, `ip` and `/dev/net/tun`, but not root.

Every rule above applies, except those of promise 2, since every heap here holds addresses; `./hollowmere bench scenarios/small.json` checks the paths. Besides, at most 1 in 1,000
of the messages that [the scenario does not excuse](../../scenarios/FORMAT.md#the-main-number) may fail, over all rounds of a mode. At `cc99feb`, three of four quick rounds failed.

`verify/audit/cost --hollowmere LAUNCHER` uses the same namespace to measure any version's CPU and memory, with no harness inside its routers. It judges nothing.

## The latest runs

**One late hand-over.** At `eb2f4adf`, the `short` run of `./check` failed `never_handed_over_late` for 1 message of 268. The receiver was frozen for 63 s, 2.4 ms after the message was accepted, and the message was the first
thing that it wrote on waking, 55 ms before anything else. Deadlines are absolute and are read again before each write, so the freeze must have come between that check and the system call; this is inferred, not reproduced. No process can close that
gap alone. The `message` event now has the deadline, and the audit's applications drop a late message. The rule excuses only one that was dropped, and only if the router was frozen across its deadline or the reader had stopped reading.

2027-01-05, after the last change to the router's behaviour under load (f2e235e9) and just before it (6a33da10), by a reader who wrote none of the router. Each seed ran once, and no rule or plan was made less strict.
Three or four runs at a time shared 8 of 32 cores with other work, so **none shows what an idle machine does**. *Failed* counts only ordinary messages between undisturbed ends. Each `storm` lasted 3 minutes.

| commit | plan, seed | failed | slowest restart | load average | verdict |
| --- | --- | --- | --- | --- | --- |
| 80e42f5f | `overload_restarts` 2421 | 292 of 1,819 | 18.0 s | 56 to 119 | **failed** `failing_is_rare` |
| f2e235e9 | `overload_restarts` 2411 | 204 of 1,699 | 10.4 s | 18 to 49 | **failed** `failing_is_rare` |
| 6a33da10 | `overload_restarts` 2401 | 413 of 1,856 | 32.8 s | 141 to 241 | **failed** `failing_is_rare` |
| 80e42f5f | `overload` 2424 | 0 of 3,803 | | 124 to 194 | **failed** `goodput_holds` |
| f2e235e9 | `overload` 2414 | 0 of 4,479 | | 28 to 90 | **failed** `goodput_holds` |
| 6a33da10 | `overload` 2404 | 130 of 4,275 | | 25 to 139 | **failed** `goodput_holds` and `failing_is_rare` |
| 80e42f5f | `restarts` 2426 | 14 of 592 | 15.3 s | 128 to 184 | **failed** `failing_is_rare` and `quick_when_healthy` |
| 6a33da10 | `storm` 2402 | 0 of 1,189 | 19.6 s | 105 to 241 | **failed** `send_is_answered` |
| 6a33da10 | `restarts` 2406 | 0 of 727 | 10.7 s | 18 to 106 | **failed** `quick_when_healthy` |
| 80e42f5f | `storm` 2422, `wiped` 2423, `crowd` 2425 | 0 of 4,729 | 14.7 s | 77 to 194 | passed |
| 80e42f5f | `small --quick`, 2427 and 2428, both modes | 0 of 2,352 | 14.6 s | 56 to 194 | 4 of 4 passed |
| f2e235e9 | `storm` 2412, `wiped` 2413, `crowd` 2415, `restarts` 2416 | 0 of 6,678 | 14.1 s | 18 to 114 | passed |
| 6a33da10 | `wiped` 2403, `crowd` 2405 | 0 of 4,381 | 18.4 s | 24 to 241 | passed |
| 6a33da10 | `small --quick`, 2407 and 2408, both modes | 0 of 2,749 | 12.7 s | 18 to 90 | 4 of 4 passed |

No run saw a duplicate, a lost message, a wrong or late outcome, a stale lookup, an address where it must not be, or a restart over 45 s. No router counted a cell dropped within a reservation, and the audit's own
tunnels lost none of 1,410 datagrams. `starved`, `starved_early` and `calm` were not repeated.

**A long surge with restarts still refuses 12% to 22% of ordinary messages,** explicitly, and nearly all with `no_capacity`. Each run's refusals fell on three or four destinations, and only on streams that had not yet
had a message accepted. It happened on the least loaded run too. The restarts of 48 to 64 s [that were once seen on two cores](../decisions/surge.md) did not recur, but the slowest grew with the machine's load.

**A surge still stalls ordinary messages in its first 15 s.** Confirmations fell from 36 a second to 19, from 42 to 17 and from 31 to 9, while 38, 33 and 20 were offered. The later intervals passed.

**Three other runs failed, each at a load of over 100.** In `storm` 2402, 476 sends were written to a router that was frozen for 72 s. Five were answered up to 1.8 s after it woke, where the margin is 1 s.
In `restarts` 2406 the first restart took 10.7 s, where a healthy network is allowed 10, and in 2426 the slowest took 15.3 s. In 2426 two messages of about 1 MB also timed out, and 12 behind them failed too;
relays refused 3,134 builds there for lack of CPU. The machine may explain all three, but that was not shown.

**Added for these runs,** from `wiped` 2413 on: the rule `wiped_relay_rejoins` (it took 9.7 and 9.8 s), and a request with unknown tags. The control of `wiped` had been replaced in f132d208, since relays now rejoin by signed
lists. This reader checked that change: the old control would now fail a correct router, and the new one has the same rule.

## Earlier on the same day

2027-01-05, by a reader who wrote none of the router. Each seed ran once, with cut-offs and wrong clocks, and no existing rule or plan was made less strict. The runs shared 32 cores with
each other and with other work, so **the machine was short of CPU in every run that failed**, and none shows what an idle one does. *Failed* counts only ordinary messages between undisturbed ends.

| commit | plan, seed | failed | slowest restart | verdict, and the load average during the fault |
| --- | --- | --- | --- | --- |
| 0409baa | `small`, public, 1501 to 1512 and 1521 to 1532 | 29 of 30,614 | 23.9 s | 1524 and 1526 **failed** `failing_is_rare` (about 300); 22 passed |
| 0409baa | the same with `--testnet` | 0 of 30,727 | 30.3 s | 24 of 24 passed |
| e7eb476 | `small`, public, 1701 to 1720 | 2 of 27,081, in 1708 | 16.0 s | 20 of 20 passed |
| e7eb476 | the same with `--testnet` | 0 of 27,054 | 21.1 s | 20 of 20 passed |
| 0409baa | `overload` 1403, 1407 | 0 of 3,813; 0 of 4,182 | | both **failed** `goodput_holds` (45 to 200) |
| e7eb476 | `overload` 1413 | 0 of 5,206 | | **failed** `goodput_holds` (70 to 95) |
| 0409baa | `overload_restarts` 1408 | 302 of 1,600 | 14.4 s | **failed** `failing_is_rare` (220 to 310) |
| e7eb476 | `overload_restarts` 1418 | 330 of 1,159 | 10.4 s | **failed** `failing_is_rare` (240 to 440) |
| 0409baa | `crowd` 1410 | 0 of 1,982 | | **failed** `a_crowd_spares_others` (70 to 300) |
| e7eb476 | `crowd` 1420 | 0 of 2,711 | | passed |
| 0409baa | `storm` 1401, `restarts` 1402, `wiped` 1409 | 0 of 2,993 | 24.6 s | passed |
| 0409baa | `starved` 1404, `starved_early` 1405, `calm` 1406 (16 routers) | 4 of 13,450 | | passed |
| e7eb476 | `storm` 1411 (3 min), `wiped` 1419, `short` 1412 | 0 of 2,603 | 15.4 s | passed |
| d85d4f3 | `wiped` and `crowd` 1400, 16 routers, to try the new plans | 0 of 1,583 | 9.1 s | passed |

No run saw a duplicate, a lost or late message, a wrong outcome, a stale lookup, an address where it must not be, or a restart over 45 s. Every failure was explicit. No router counted a cell dropped within
a reservation. The audit's own tunnels lost 3 of 1,741 datagrams, all in `starved`, where a tunnel that ends with notice may.

**In a small network, a stream can still stay stuck until it fails.** In public rounds 1524, 1526 and 1708, one stream each had a message accepted 1 to 2 s after half of the routers died, and delivered
nothing for 52 s, though others' median wait was back to 1 s for the last 30 s. In the first two, the same sender and the same receiver served other streams meanwhile. Later sends on the stream found no room, so its fragments
were not leaving. The cause is not known. One guess is that `PathConflicts` bars every route after roles have changed, since a stream then asks only for new leases, and never for another tunnel. A build that logged this
saw some routes barred but never all, in 36 quick rounds (12 of them on four cores), and none of those had a stuck stream.

**`overload` no longer refuses ordinary messages, but still stalls them.** In the surge's first 15 s, confirmations fell from 41 a second to 13, from 28 to 15 and from 46 to 22, while 36 to 39 were offered. The p99 wait
was 22 to 25 s. The later intervals passed. In the longer surge of `overload_restarts`, promise 4 held, but 19% and 28% of ordinary messages failed, mostly with `no_capacity`.

**A crowd can end a stream that was open before it.** In `crowd` 1410 that stream got stuck about 25 s into the crowd, and failed the last 31 of its 60 messages. Of the crowd's 10,000, about 3,000 also got `timeout` rather than `peer_full`.
In 1420 every refusal was `peer_full`, and the stream lost nothing.

## After links and congestion control were rebuilt

By a reader who wrote none of the router, after its links and congestion control were rebuilt. Each seed ran once, with no rule changed, on machines of 8 cores without
cut-offs or wrong clocks; only the run marked † had both. *Failed* counts only ordinary messages between undisturbed ends.

| commit | plan, seed | failed | slowest restart | verdict |
| --- | --- | --- | --- | --- |
| b4750b2 | `overload` 1303 | 439 of 3,686 | | **failed** `failing_is_rare` and `goodput_holds` |
| 0eab22c | `overload` 1203, 1207 | 301 of 3,441; 444 of 3,502 | | **failed** both of those; 1207 also `waits_recover` |
| 2673552 | `overload` 1103, 1107 | 247 of 3,669; 249 of 4,270 | | **failed** both of those |
| cc99feb, before | `overload` 1103, 1107 | 0 of 4,685; 0 of 4,695 | | **failed** `goodput_holds`, narrowly |
| 0eab22c | `verify/audit/small`, 1211 to 1214, public | 10 of 5,255, all in 1212 | 9.4 s | every rule held, but **over** 1 in 1,000 |
| 0eab22c | the same with `--testnet` | 0 of 5,249 | 9.4 s | passed |
| b4750b2 | `restarts` 1302, `starved` 1304 | 2 of 6,052 | 8.6 s | passed |
| 0eab22c | `storm` 1201, `restarts` 1202, `starved` 1204, `starved_early` 1205, `calm` 1206, `short` 1208 | 12 of 24,349 | 8.0 s | passed |
| b876400 | `storm` 1109, 3 min† | 0 of 716 | 5.8 s | passed |
| 2673552 | `storm` 1101, `restarts` 1102, `starved` 1104, `starved_early` 1105, `calm` 1106, `short` 1108 | 13 of 22,890 | 10.5 s | passed |

**`overload` has become worse.** A surge now fails 6% to 13% of the run's ordinary messages, nearly all with `no_capacity` or `stream_closed`, where the same seeds failed none before.
Every failure was explicit. No run saw a duplicate, a lost or late message, a wrong outcome, a stale lookup, an address where it must not be, or a cell dropped within a reservation.

**The newsroom** has no plan here, and was checked by a separate script at 2673552 and 0eab22c. Four sources sent 332 tips to a test network of 16 routers, while a host was killed, frozen, wiped or
put back to an old disk, or both were killed. 331 were confirmed with two copies, and one with one. Each host alone then gave a desk every tip once, with its files intact. No text, file name, content or phrase
was on any router's disk. Deletion, replies, expiry, a full host and power loss were not part of that.

**The fault search's two exceptions** were read and sampled at 2673552, in the simulator. *Counted apart* is decided without the outcome, and took 17 of 700 seeds, each for a router with no saved peers. *Drawn again* took 258 of
5,000 plans. 238 had fewer than 12 reachable routers. In 15, half of all routers were up, but fewer than six outside NAT: run anyway, two of those missed promise 4, as did one of the other 5. So the search shows that promise only
while six reachable routers stay up.

## Before links and congestion control were rebuilt

At 16d7579, with new seeds, each once. All have 30 routers, but `short` has 16. Those marked † ran on a shared 32-core machine (load 27 to 41), with cut-offs and
wrong clocks; the rest on machines of 8 cores, without either. *Failed* counts only ordinary messages between undisturbed ends.

| plan, seed | sends | failed | p99 wait | slowest restart | verdict |
| --- | --- | --- | --- | --- | --- |
| `overload` 904 | 32,286 | 0 of 4,913 | 11.5 s | | **failed** `goodput_holds` |
| `overload` 905 | 25,257 | 0 of 4,603 | 23.5 s | | **failed** `goodput_holds` |
| `overload` 906 | 30,715 | 26 of 4,068 | 45.9 s | | **failed** `goodput_holds` |
| `short`, 16 seeds, on two cores | | 7 of 1,142 | | 8.6 s | 15 passed; 923 **failed** `failing_is_rare` |
| `short` 911 to 913† | 898 | 0 of 208 | | 6.5 s | passed |
| `storm` 901, 5 min | 12,464 | 2 of 1,192 | 2.9 s | 7.5 s | passed |
| `storm` 902, 6 min† | 15,943 | 0 of 1,069 | 3.8 s | 7.1 s | passed |
| `restarts` 903 | 7,611 | 0 of 410 | 11.1 s | 3.5 s healthy, 9.6 s half dead | passed |
| `starved` 907 | 29,437 | 0 of 5,685 | 0.2 s | | passed |

**A surge still slows those who were there first, though it now seldom refuses them.** In its first 15 s confirmations fell from 51 a second to 34, from 39 to 29
and from 34 to 22, while 42, 36 and 37 were offered. The later intervals passed, and waits were normal 30 s after it. The old rule fails all three too. At 16cfca2 and
e195e7a, three of five seeds had passed.

**With 16 routers, a stream can stay stuck until it fails,** after several relays die at once, though both its ends are healthy. The failure is explicit and in time. In `short` on two cores it
failed 1 run of 56 at 16cfca2 and e195e7a, and 3 of 92 at 01c0a48 with the seed that `./check` uses.

Every other rule held. The audit's own tunnels lost none of 1,782 datagrams, all of its 239 builds were answered, and no router held over 118 MiB.
The two failures in `storm` 901 followed an answer that the audit's sender never acknowledged. `calm` was not repeated.

**At a0ddb45,** which draws gateways once more after a loss, `short` passed 12 of 12 runs with the seed of `./check`, on two cores. That is too few to show a cure for a fault of 1 run in 30.
`storm` 961 (3 min) and `restarts` 962 passed, with no failure in 1,295 messages and no restart over 11.6 s. `overload`, `starved`, cut-offs and wrong clocks were not repeated.

The router's authors then ran it, unchanged, on 8 cores. At a0ddb45 `short` **failed** 2 of 72 runs for a stuck stream, and `starved` 973 and `starved_early` 974 passed. `overload` 971, 972 and 975 all
**failed** `goodput_holds` (29 a second against 32, 30 against 33, and 36.7 against 37.0); 972 also `waits_recover` (a p90 of 0.93 s against 0.37), and 975 `failing_is_rare` (47 of 4,071).
**At 8be0f1e,** the last change to the router, `short` passed 72 of 72, and `storm` 981 and `restarts` 982 passed. `overload` 983 **failed** `goodput_holds` (22 against 36), and nothing else.

## The first full run

At 8e712f2, with new seeds, each plan once and no rule changed. The six ran side by side, as real processes, on a shared
32-core machine (load 12 to 41). *Failed* counts only ordinary messages between undisturbed ends.

| plan, seed | routers | sends | failed | slowest restart | verdict |
| --- | --- | --- | --- | --- | --- |
| `overload` 704 | 20 | 34,413 | 154 of 2,523 | | **failed** `goodput_holds` and `failing_is_rare` |
| `overload` 705 | 20 | 35,755 | 5 of 2,815 | | **failed** `goodput_holds` |
| `storm` 701, 6 min | 30 | 16,609 | 0 of 1,082 | 8.1 s | passed |
| `storm` 702, 6 min | 30 | 17,466 | 0 of 1,417 | 7.6 s | passed |
| `restarts` 703 | 30 | 7,545 | 0 of 647 | 4.0 s healthy, 9.6 s half dead | passed |
| `starved` 706 | 20 | 16,027 | 0 of 1,413 | | passed |

**A surge still costs those who were there first.** With seed 704, confirmed messages fell from 25 a second to 7 and 11 in the
surge's last two thirds. With 705 they fell from 30 to 17, 16 and 26. In the worst 10 s the median wait of an ordinary message was
20 s and 11 s. Every ordinary message that failed was refused with `no_capacity`. With 704, 20 were refused *before* the surge,
and 98 in the 30 s after it, mostly while the median uplink was about a quarter used or less.

No run saw a duplicate, a lost or late message, a late outcome, a wrong receipt or `not_delivered`, a stale lookup, an address or
key where it must not be (58 heaps), or a cell dropped within a reservation. Under overload every build was answered. `calm` was not repeated.

Seen in the record of 704, and judged by no rule: after `no_capacity` for a stream's first `send`, a later one under that label was
twice accepted, as `seq` 0. Both were sent after the refusal had been read. Since 080f4ef such a refusal ends the label, and in the
repeat below no later `send` passed one, pipelined or not.

### Repeated after the last fix

At 080f4ef, each plan once and no rule changed, side by side on the same machine (load 20 to 39). `overload` had the default of
30 routers, not 20, so its figures do not compare directly with those above. `starved` and `calm` were not repeated.

| plan, seed | routers | sends | failed | slowest restart | verdict |
| --- | --- | --- | --- | --- | --- |
| `overload` 803 | 30 | 54,470 | 148 of 4,173 | | **failed** `goodput_holds` and `failing_is_rare` |
| `storm` 801, 5 min | 30 | 13,293 | 0 of 900 | 10.5 s | passed |
| `restarts` 802 | 30 | 7,144 | 0 of 480 | 4.1 s healthy, 10.6 s half dead | passed |

**`overload` still fails.** Confirmed messages went from 35 a second to 37, 16 and 18 in the surge's thirds. Of the 148 ordinary
messages that failed, 49 were a stream's first and got `no_capacity`, and 99 followed those and got `stream_closed`. 89 were sent
*before* the surge, 25 in it and 34 after it. Every other rule held in all three runs.

**No `send` passed a refused one.** The records were searched once, outside the rules, for a `send` that was accepted after an
earlier one under its label, on the same connection, got `no_capacity` or `timeout`. There were 48,902 such labels, all in
`overload`, and 36 of them had later sends: 71 pipelined before the refusal was read, and 34 after. All 105 got `stream_closed`.
Every refusal was `no_capacity` for a first `send`, so a `timeout`, or a refusal in mid-stream, was not put to the test.

## Earlier results

Real processes, on a 32-core machine that was shared and busy (load 50 to 270). *Failed* counts only ordinary messages
between undisturbed ends. It includes streams that ended because the sender never acknowledged an answer.

| commit | plan, seed | routers | sends | failed | slowest restart | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| f420896 | `storm` 2, 11 min | 30 | 30,257 | 8 of 1,846 | 10.8 s | passed |
| 49cc2f9 | `storm` 3, 4 min | 24 | 8,950 | 2 of 611 | 6.2 s | passed |
| c3879d6 | `storm` 4, 5 min | 40 | 19,189 | 4 of 640 | 8.8 s | passed |
| 3bb995b | `storm` 6, 4 min | 30 | 10,489 | 0 of 654 | 7.5 s | passed |
| f420896 | `restarts` 1 | 30 | 8,843 | 7 of 952 | 5.0 s healthy, 12.7 s half dead | passed |
| 3bb995b | `restarts` 2 | 30 | 7,943 | 0 of 537 | 5.0 s healthy, 13.5 s half dead | passed |
| c3879d6 | `calm` 5 | 16 | 14,206 | 4 of 7,170 | | passed |
| 58f2ac2 | `starved` 1 | 20 | 12,841 | 0 of 1,366 | | passed |
| f420896 | `overload` 1 | 20 | 4,259 | 844 of 3,155 | | **failed** |
| 49cc2f9 | `overload` 1 | 20 | 22,129 | 732 of 1,741 | | **failed** |
| df39d28 | `overload` 2 | 20 | 16,456 | 749 of 1,698 | | **failed** |
| 5180a52 | `overload` 3 | 20 | 33,714 | 723 of 2,060 | | **failed** |

`short` passed with seeds 1 (924ea48), 2 and 3 (df39d28). `storm` 1 (924ea48) was cut short by a mistake in running it. No run
saw a duplicate, a lost or late message, a wrong `not_delivered`, a stale lookup, or an address or key where it must not be.
Metrics were searched from 3bb995b on. The runs at 924ea48 and f420896 made every lookup on a fresh connection, which builds
more tunnels. All but `short` 2 worked around the third finding, with `--time-style` in a copy of the launcher.

### Findings, and what the first full run saw of them

1. **Not fixed, but smaller: overload shuts out those who were there first.** At 5180a52, confirmed messages fell from 26 a
   second to 6 in the surge, and small, established senders got `no_capacity` until 30 s after it. In the first full run 6% and 0.2% of
   their messages failed, where 27% to 44% had, and `waits_recover` held. `goodput_holds` failed both times.
2. **Not seen then, but [seen since](#before-links-and-congestion-control-were-rebuilt): a stream that opened while tunnels were dying stayed stuck** until it failed, though a new stream between
   the same two ends worked (`restarts` 1, `storm` 1). In its `storm` and `restarts`, none of 3,146 messages between
   undisturbed ends failed, and the slowest took 9.8 s.
3. **Seen fixed: a wall clock that was behind made the launcher rebuild its start-up cache**, which held up a start by over
   40 s. The first full run used the launcher as it is, with the same wrong clocks, and no router rebuilt the cache.
4. **Not seen again, but still allowed:** a forward jump of the wall clock ended a healthy stream at once, with `timeout`
   (`storm` 4). None of 12 forward jumps on hosts did so in the first full run. [The promises](../../docs/promises.md) now say that one can.
5. **Not fixed:** a relay that waited for a core 97% of the time refused builds only in bursts: it accepted 257 and refused 42.
   In the first full run one that waited 77% accepted 216 and refused 40, and one that waited 69% accepted 37 and refused 57.
6. **Seen fixed:** a router that was cut off tried 150 builds a second (`storm` 1). In its storms, with cut-offs of up to
   78 s, no router had more than 15 unreachable builds a second over 20 s. Fewer of their lookups need tunnels of their own.
