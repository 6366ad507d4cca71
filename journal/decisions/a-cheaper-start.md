# A cheaper start, and huge pages for code

2027-01-10. It continues [resting on full cores](resting-on-full-cores.md). All figures are real, on three cores of a shared virtual machine unless a storm is named.

## The problem

In a real storm a start cost about 3 CPU-seconds, and the returning routers took a third of the machine. The aim was 1 s.
A quiet router's turn also runs code from hundreds of pages with a cold TLB.

## The result

**The aim was missed: a start in a storm now takes 2.6 s.** `scripts/start-cost` gives a user's router's first 10 s, with four addresses. Seven alternating rounds, among 14 routers:

| | `fe39cb7e`: CPU, ms; its own memory, MB | `8ab7891f` |
| --- | --- | --- |
| `router` | 1,970 (1,900 to 2,210); 38.7 | 1,780 (1,540 to 1,880); 34.4 |
| with `--config`, as the packages run it | 2,210 (2,020 to 2,520); 43.8 | 1,760 (1,450 to 1,900); 34.6 |

The later commit also has a shorter event loop, with fewer foreign calls to link.
Among 40 routers with SAM clients, the median PSS after 11 minutes was 44.2 MB with huge pages alone, and is 40.2 (one run each).

## Where a start goes

The first 15 s of routers that returned in a storm of 1,000, by async-profiler, at `1ca0d919`:

| ms | router's thread | main thread | compiler | collector |
| --- | --- | --- | --- | --- |
| all | 1,170 | 490 | 830 | 70 |
| linking lambdas, method handles, records and switches | 110 | 110 | | |
| loading, linking and initialising classes, resolving calls | 140 | 150 | | |
| stubs for foreign calls; opening jars, for the harness | | 60; 55 | | |
| libsodium; ML-KEM | 190; 40 | 40 | | |

The rest is the router's own code, run first in the interpreter. No method of it has over 4%, and about 200 ms would be spent in any 15 s. A router compiles 3,700 methods in its first 10 s, at 0.15 ms each.
So most of a start is the price of warming up a large program. Only code that is compiled ahead of time would avoid it, and JDK 25 has none.

## The JVM's options

Two networks, of 72 and of 84 routers with even traffic, each with six variants side by side (`bench`, with an option for each router). The thread's time is adjusted for wake-ups by regression, ±2 to 3%. Each row is one run, and is compared with huge pages alone.

| | CPU at 10 s, ms | compiler at 2 to 4 min, ms/s | thread at 4 to 8 min | PSS at 8 min, MB |
| --- | --- | --- | --- | --- |
| small pages | 1,560; 1,530 | 1.5; 1.4 | **1.09; 1.06** | −0.9; −1.4 |
| **huge pages for code** | 1,530; 1,500 | 1.4; 1.5 | 1 | 42.6; 43.0 |
| and for the heap | 1,530 | 1.4 | 1.01 | +0.9 |
| and for every 2 MB that is 85% in use | 1,520 | 1.5 | 1.00 | −0.1 |
| thresholds of 0.05, for 0.5 | 1,980 | 0.8 | 0.94 | +4.8 |
| thresholds of 0.2 | 1,640 | 1.0 | 0.95 | +1.6 |
| thresholds of 2 | 1,500 | 1.4 | 1.09 | −2.6 |
| thresholds of 5 | 1,540 | 0.9 | 1.15 | −4.3 |
| `C1MaxInlineSize=10` | 1,450 | 1.1 | 1.09 | −0.8 |
| **one compiler thread**, for two | 1,400 | 1.6 | 0.98 | −0.8 |

**Higher thresholds gain nothing:** the interpreter spends what the compiler saves. Lower ones move the survivors' compiling into the start, and cost memory.
In a third network, with 22 routers a variant, 0.2 saved 8% of the thread and a quarter of the compiling at two to four minutes. But it saved only 2% after that, for 80 ms of the start and 2 MB, and the sum over eight minutes was the same.
That would suit the storm's test, whose routers are young, and do little for one that runs for hours. So the thresholds stay, and the survivors' compilers still take 2.7 of 32 cores, and 4 during the deaths.

## What else was tried

| | gain by itself | kept |
| --- | --- | --- |
| The benchmark uses the shipped cache, through the launcher | 481 generated lambda classes became 66 | yes |
| No search opens every jar | about 30 ms and 2 MB | yes |
| The configuration file is read without an object mapper | a packaged router had 41.7 MB of its own after 8 s, against 34.7 without the file | yes |
| Picocli without SQL's and dates' converters | about 10 ms, by the profile | yes |
| `-XDstringConcat=inline` (in `03e2a0e46`) | as much, but the web page grew by 14 kB | no |
| `-XX:+AOTClassLinking` | 2,000 ms against 2,035, and 1.5 to 4 MB more | no |
| Compiling the class-file API | 1,875 ms against 1,675, and 5 MB more | no |
| No verification of picocli's old class files | lost in the noise; 18 ms by the profile | no |
| Rewriting lambdas as classes in the build | not built: by the profiles, a tenth of a start and 2% of a steady router | no |

**The jars were a wrong guess at first.** Picocli, the logger, the selector and `javax.crypto.KEM` each search the class path, and removing the first two searches gained nothing. `OperatingIT` now notices a new one.
A mailbox's SQLite, the console, a bridge and the benchmark's harness still open them.

## Commands

One run each on loopback, among 38 relays, with the cores half busy:

| | until, s | of which |
| --- | --- | --- |
| `status`; `send` | its end: 0.3 (it was 0.36); 0.45 | picocli 0.12 |
| `chat` | its end: 1.0 | Argon2id 0.5, on purpose |
| `tip send`; `get` | sent: 1.6; fetched: 1.5 | joining 0.6; 1.0 |
| `share` | the link: 2.0 | joining and publishing 1.4 |
| `--version` | 0.23 (it was 0.69) | the models of all commands |

With fewer than ten relays that are not floodfills, `tip`, `get` and `share` take 2 s more. That is `RELAY_LIST_TIMEOUT`, which protects the choice of guards, and it stays.

## Real storms

1,000 routers on 32 cores, as [before](resting-on-full-cores.md#real-storms). No message failed. Seed 9922 was traced, and a seventh of its restarts profiled. The later commit has warnings from gateways, spare tunnels and a shorter event loop.

| seed | code | worst 10 s, p99 | slowest restart | cores busy: calm, deaths | CPU that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 9921 | `0803aaa6`: huge pages, and the shipped cache | 3.6 s | 9.8 s | 61%, 90% | 42 s |
| 9922 | the same | 3.1 s | 10.0 s | 60%, 86% | 51 s |
| 9921 | `73701a0b`, which is `1ca0d919` and a sampler | **4.7 s** | 10.0 s | 53%, 83% | 157 s |
| 9922 | the same | 2.5 s | 10.7 s | 66%, 82% | 295 s |

The returns no longer matter: their p99 is at most 2.2 s. By `lab why`, dead tunnels or leases caused 87% of the 412 waits over 2.5 s in the first 9922, and lost receipts half. The second had 162, mostly where both tunnels of one direction were dead.
In the run of 4.7 s the routers rested most, with 43 wake-ups a second in place of 70. It was not traced.

### Three new seeds

At `cd45070c`, 1,000 routers on 32 cores, each seed once. All three met the aims, with no failed message and no broken promise.

| seed | worst 10 s, p99 | slowest restart | cores busy: calm; storm | CPU that the host withheld |
| --- | --- | --- | --- | --- |
| 9941 | 2.23 s | 7.8 s | 52 to 55%; 83 to 88% | 202 s |
| 9942 | 2.82 s | 9.1 s | 50 to 54%; 85 to 91% | 37 s |
| 9943 | 2.46 s | 9.4 s | 47 to 50%; 85 to 89% | 36 s |

Seed 9921 had missed with 4.66 s on nearly the same code, and was not run again. So four of five runs have passed. Their routers have users' start-up cache, which earlier storms lacked, and `3ecd4871` came after them.

## Next

1. `tip` loads 824 classes that no cache holds, which takes about 0.25 s. The second cache could be trained on it, but a newsroom would double the training's time.
2. A tarball makes its cache only for `router`, so a source's program has none. A cache in the tarball would need a random address at each start.
3. Joining reads and merges lists of relays for about 0.2 s.
4. In one story a first message tried two stale leases for 3 s, through warnings that they had stalled, before it looked its peer up again.
