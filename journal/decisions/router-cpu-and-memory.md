# A router's CPU and memory, with the options that ship

*Begun on 2027-01-05, at `4c47636`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** Every figure for CPU and memory came from `--testnet`, whose JVM had two options that a real router's lacked. With the real
ones, `bench` at `cc99feb` gave a median PSS of 89 MB, and `audit/cost`, whose routers have no harness inside them, **55 MB**. The 49 MB of [the earlier entry](router-footprint.md) was from a minute of pings, before the
optimising compiler had done much. The targets are 40 MB, flat over time, and 0.45 times that commit's CPU.

All figures are real. Unless they say otherwise they are from `./hollowmere bench scenarios/everyday.json --routers N`, with variants run side by side through `--jvm`. To give `cc99feb`
the options that it shipped, add `--jvm=-XX:TieredStopAtLevel=4 --jvm=-XX:ArchiveRelocationMode=1`.

## Where it went

| a router of `cc99feb` in `bench`, in its second minute | |
| --- | --- |
| memory that the optimising compiler (C2) had freed, and glibc kept | about 45 MB |
| the start-up cache, made private by being moved to a random address | 23 MB |
| the Java heap, and compiled code | 8 and 5 MB |
| CPU: the router's thread, C2 and C1 | 12.0, 6.9 and 1.8 ms a second |

The thread's time follows its wake-ups, at about 90 µs each on a quiet machine and 200 µs on a full one, since the caches are cold each time. `perf` put 25% of it in
going to sleep and waking, 15% in sending, 9% in libsodium, and the rest all over the Java code. Collection was under 1%. So sizes hardly matter, and packets and timers do.
Nearly half of the wake-ups in `bench` are the harness's, which holds each packet back with a timer. That was left as it is, so that old and new compare.

## The compiler

Thirty routers each, for 360 s, on 8 cores that ran nothing else; one run.

| | CPU, ms a second | for each wake-up, µs | PSS, MB |
| --- | --- | --- | --- |
| `cc99feb`: C1, then C2 | 17.8 | 86 | 89.1 |
| **C1 alone** | 14.3 | 96 | 35.5 |
| C1 alone, inlining more (`C1MaxInlineSize=70`, `C1InlineStackLimit=20`) | 14.5 | 91 | 40.0 |
| C1 with counters only, and C2 after a million calls (`-C1Profile…`, `Tier4…Threshold`) | 16.1 | 105 | 37.5 |

The last three were a later router, with more floodfills and a seventh more packets at this size. On a busy machine, with 16 routers, C2 with `TrimNativeHeapInterval`
kept 51 to 54 MB, and C2 after a million calls with full profiles took 1.4 times the CPU of C1 alone. No cache at all (`-Xshare:off`) took 47 MB, and a
young generation of 2 MB saved nothing, since the first full collection enlarges it again.

C2's code is only a tenth quicker here, and compiling it costs more than that for a long time. So **C1 alone ships**, for testnets and real networks alike, and there
is no second set of options to measure by mistake. What that costs a router that fills a core is [below](#a-busy-router).

## The start-up cache

At a fixed address, the cache's read-only part stays clean, and processes share it: 44 MB became 36. It had been kept movable so that an attacker would not know where it is. But
the JVM moves it to a multiple of 16 MiB below 4 GiB, which is at most 8 bits. The cache is made on each machine, so it is now *made* at one of 16,384 addresses, drawn at random, and
stays there. The address no longer changes at a restart, but a blind guess needs 8,000 crashes on average, where it needed 256. The packages make a cache too, which they did not.

That left a real router at 42 MB, since its cache also holds the command line. Leaving the rehearsal's profiles out of the cache saved 2.8 MB of a testnet router's own memory, and not linking
its classes ahead 1.5 MB (one router each), with no more CPU at the start. Under load, though, the gain did not show: 42.0 MB after six minutes before, and 42.0 after eight with it.

**PSS is a figure for many routers on one machine.** A packaged router that runs alone shares nothing: just after its start it had 75 MB resident, of which 40 were its own and the rest were files.

## The code

- A record's own `equals` and `hashCode` go through method handles, which C1 cannot inline. Those of `Endpoint` and `Neighbour` took 8% of the thread, and are now written out.
- Linux routers use `recvmmsg` and `sendmmsg` from the start, and not only once they are busy. That saves the second system call that found the socket empty, and two caches of addresses.
- The harness loaded Jackson's object mapper into every router, by accident: 3 MB that no real router ever had.

Not built: waiting in `poll` rather than in the JDK's selector, which would save some 6%; and holding packets back to share wake-ups, which spends the main number.

## The result: CPU is missed, and memory is met only in `bench`

A hundred routers of each version, side by side on 8 cores. These include the new cells, links and congestion control.

| | `cc99feb`: CPU, ms a second; PSS, MB | now | CPU ratio (target 0.45) |
| --- | --- | --- | --- |
| `bench`, 300 s, before the new congestion control and renewals | 21.1; 87.6 | 16.6; 36.2 | 0.79 |
| `bench`, 300 s, the router of `0aebd70` | 18.9; 87.4 | 12.7; 35.3 | **0.67** |
| `audit/cost --routers 100 --minutes 6`, that of `631d58d` | 15.9; 55.1 | 11.3; 42.0 | 0.71 |
| the same for 8 minutes, that of `0aebd70` | 15.8; 55.9 | 11.3; **42.0** | **0.72** |

In the last run five of 42,900 messages were refused, and none with `cc99feb`. These runs are short, so they count much of the old router's compiling, and a longer one would be kinder to it.
Of a router's 80 turns a second in `bench`, 39 were for input, 34 the harness's, and only 8 for its own timers. So the rest must come from fewer packets.

**Over time.** Two networks of 30, without churn, for 46 minutes and not two hours:

| median PSS in minute | 5 | 15 | 25 | 35 | 46 |
| --- | --- | --- | --- | --- | --- |
| collecting when the heap has grown by a quarter | 36.3 | 37.0 | 38.3 | 38.8 | 39.5 |
| **and also every ten minutes** | 36.2 | 36.9 | 37.8 | 38.0 | 38.3 |

It still rose by 0.5 MB in the last 20 minutes, perhaps with compiled code. Flat memory is not shown.

## A busy router

`scenarios/crowd.json` sends one destination 5,000 messages a second, a third of them first contacts. In a testnet of 24, on a 32-core machine with a load of 30 to 60:
`./hollowmere lab busy contacts DIR/23 DIR/{15..22} --rates 1000,2500,3500,5000,5000 --seconds 12 --per-stream 3 --size 680`. One run each.

| messages a second | as it ships: not confirmed, p99, cores | the receiver with `-XX:TieredStopAtLevel=4` |
| --- | --- | --- |
| 2,500 | 0, 0.11 s, 0.80 | 0, 0.09 s, 0.79 |
| 3,500 | 0, 7.4 s, 0.85 | 0, 1.9 s, 0.86 |
| 5,000 | **5,580 of 60,000**, for ever, 0.77 | 0, 6.0 s, 0.72 |
| 5,000 again | **801**, for ever, 0.83 | 0, 2.9 s, 0.82 |

Cores are averaged until the last outcome. So **a destination takes the crowd on one core, with little to spare, and only with C2**; a second core does not help, since one thread owns the router.
As it ships, the limit was about 3,500 a second: on 8 cores, before the new congestion control, that rate had a p99 of 0.9 s at 0.79 cores, and with C2 of 0.04 s at 0.65. There 5,000 filled the machine, and had a p99 of 19 s, or 10 s with C2.
The difference is mostly the JDK's ML-KEM, which C1 runs without its vector code. libsodium takes a quarter to a third, and collection up to 12%. The process peaked at 290 MB.
The senders were eight destinations, so lookups were cached, and each rate lasted only 12 s.

A relay, with its load generator under the same compiler, forwarded 47,000 and 58,000 cells a second with C1, and 69,000 and 59,000 with C2 (`lab busy relay --seconds 4 --threads 3`, on a full machine, before the new cells).
The [guide](../../docs/guides/run-a-relay.md) told such operators to turn C2 on. A native ML-KEM would be the next step.
