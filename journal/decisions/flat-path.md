# The price of a turn: a flatter path

2027-01-10. All figures are real, from one shared virtual machine (Intel Xeon, 2.3 GHz), unless they name another.

## The problem

At `4498513b` a message cost 17 to 19 ms of CPU, where Tor's costs 7 to 8. A router wakes 45 times a second, and a turn took 250 to 300 µs, several times what a bare relay takes.
The aims were Tor's figure, and turns of 1.5 times the bare relay's. The estimate beforehand was that a flat path would halve the relays' and links' turns. **It took a fifth off them, and both aims are missed.**

## The measure

Two or three networks of 40 routers run at once on four cores, with one seed, one build each, SAM clients and `everyday`'s delays. Each thread's `schedstat` is read at an age of three to eight minutes.
Two copies of one build agree within 1%. A mixed network would not do as well, since its routers' loads differ far more than the builds do. `8b40d32d6` divides the time by the kind of turn.

`perf record -C` on the cores costs the routers little. Attached to their threads it doubled their CPU, and made them rest. This machine has no hardware counters, so instructions were not counted.

## What each change gains

| change | the router thread's CPU | commit |
| --- | --- | --- |
| **The loop and the socket.** It waits on the selector's epoll instance directly. One downcall makes all system calls. The kernel's structures are read in one pass, in words. Packets are grouped only if a run is possible. `schedstat` stays open. The loop is compiled | −9% | `8ccae30f` |
| **Links and far ends.** Timers move by id. Fair queues and delayed acks are linked through their members. A lone item skips the packer's queue. Sent datagrams are indexed at the first NACK. Empty tables are not asked | −4% | `4b3a9708` |
| No stream and no cloned array for each message | about −1%, by the profile | `1ca0d919` |
| Lost: a turn's few packets bypass the uplink's fair queues | under −1% more | `c75a86937` |
| Lost: a link's thirty objects are loaded together, before any is needed | 0 | `22f4f77f5` |
| Not taken: `C1InlineStackLimit=24` | 0 | |
| Not taken: huge pages for the Java heap, beside those for code | −2% | |
| Not taken: and for `malloc`'s, at 1.5 MB. Trimming would split them again | −4% | |

Each is one comparison. The first two change no decision: `everyday`, `outage` and `real-lines` gave identical reports in the simulator. The bypass changed the order of packets, and with it the draws of three seeded tests, so the queues were made cheap instead.

| turns, at eight minutes | a second | µs before | after | bytes allocated, before | after |
| --- | --- | --- | --- | --- | --- |
| passing a cell on | 14.9 | 181 | 149 | 75 | 126 |
| timers, with unread acks | 9.7 | 171 | 131 | 1,900 | 860 |
| as endpoint or gateway | 7.4 | 215 | 180 | 3,400 | 2,700 |
| bare packets | 2.7 | 119 | 88 | 38 | 70 |
| own cells | 3.9 | 426 | 403 | 8,700 | 8,500 |
| the database | 3.2 | 351 | 329 | 10,400 | 10,200 |
| the application | 2.0 | 463 | 455 | 18,400 | 16,900 |
| own renewals | 0.5 | 820 | 818 | 44,000 | 43,000 |
| all, ms a second | 45 | 10.7 | 9.3 | | |

A bare relay, which polls, reads, makes four cipher calls and sends two packets, takes 54 µs here under the quick compiler, and 42 in C, in one run. So passing a cell on takes **2.8 times the floor**, where it took 3.4.

A packet's turn makes four system calls, as before: the wait, a read of each of the two sockets, and one send. A rest makes one more, where it made two. Each packet now allocates its sender's address, since the table that spared that cost two cache misses.

## Beside Tor

Networks of 40 routers with SAM clients, on an emulated internet, with 15% of them replaced in an hour. Each had 240 s to form, and 660 s of traffic. Six ran at once on five cores, which were 55 to 70% busy.
The new code also has huge pages for code, and fewer wake-ups. For seeds 41 and 42 it is `b4b9e8d4` with the first drafts of the latter, and for 43 and 44 `514c8984`.

| seeds 41, 42, 43, 44 | `4498513b` | new | Tor 0.4.9.11 |
| --- | --- | --- | --- |
| CPU for each message, ms | 18.2, 18.7, 19.1, 19.0 | **13.7, 13.7, 14.2, 14.9** | 17.9, 6.9, 18.7, 8.9 |
| bytes on the wire for each byte | 23.9, 24.5, 24.9, 25.2 | 23.2, 23.1, 23.9, 24.5 | 27.6, 24.6, 28.1, 24.6 |
| median PSS, MB | 43.5, 44.0, 43.5, 44.2 | 44.6, 44.4, 41.9, 41.3 | 66 |
| p99, s | 1.43, 5.46, 1.55, 1.53 | 2.54, 2.58, 1.54, 1.54 | never, 7.9, never, 34 |
| failed | none | none | 12%, none, 12%, 0.7% |

- **Seeds 41 and 42 were disturbed:** a build shared the cores for two minutes. Outside those, the p99 of each 45 s was 1.3 to 1.7 s for old and new. In them the new routers rested, which lengthened their waits and may have lowered their CPU.
- In seed 44 a tenth of our routers, but not of Tor's, were also killed within 10 s, and returned after 30. The p99 of those 70 s was 2.17 s before and 1.86 now. The slowest restart took 6.7 s before and 8.1 now, and the median 5.2 and 4.9.
- No router left in seed 42. Tor's two high figures are from runs in which three and four left, and an eighth of its messages failed. That was not traced, and may come of so small a network. **Its fair figure is 7 to 9 ms.**

So CPU is missed by nearly twice, and bytes by a fifth, where the aim was 20. Memory and the p99 are met by the last two runs.

## Where the rest goes

Samples of 16 routers' threads at `514c8984`, at an age of eight minutes. The thread is nine tenths of a process, and the compiler most of the remainder.

| | share |
| --- | --- |
| the kernel and libc: waking, sleeping, sending | 22% |
| the JVM: interpreting rare code (6%), finding virtual methods (3%), its runtime | 16% |
| links, fair queues and timers | 15% |
| libsodium, mostly signatures and key agreements | 11% |
| the loop and its sockets | 10% |
| the JDK's and our glue for native calls | 8% |
| streams, the database, pools and proxies | 8% |
| the JDK's collections and streams | 7% |
| relaying | 3% |

The kernel and libsodium alone come to about 4.2 ms a message. About 400 methods, with 410 kB of code, each have 0.03% of the samples or more. That is as many as before, and none has over 1.1%.

**No method stands out, so no further rewrite of one will.** A turn finds the caches cold, and pays for every line of code that it runs. A method of five instructions costs 0.3 to 0.5 µs a turn.
Removing one moves part of its cost to the next that uses the same library code, which is why each gain was about half of what the profile promised.
Loading the data early gained nothing, and huge pages for it little. So the misses are probably mostly for instructions, and the quick compiler makes bulky code.

## What was kept

Old and new alternately, three times, on a quiet AMD EPYC with 32 cores. They are `0c9a3b9d` and `4b3a9708`.

| | old | new |
| --- | --- | --- |
| `lab busy relay --threads 3 --no-echo`, Mbit for each CPU-second | 1,319; 1,112; 1,351 | 1,260; 1,254; 1,284 |
| that with `--tunnels 1000 --gap 100`, µs a cell | 38, 42, 43 | 33, 35, 33 |
| `lab busy streams`, twelve senders, messages a second | 12,600; 14,700; 13,700 | 12,300; 13,600; 15,300 |

## What the benchmark adds to a router

Its emulator and recorder are 8% of the thread's samples. It also holds packets back with a timer of the router's loop, at about 45 µs each. With emulated delays that doubles the wake-ups, and adds 18%.
With `--no-delay` it still holds each packet for its time on the line, which on a home line is a millisecond for all but the shortest. That adds about 6%, by arithmetic. Both were left, since they are the test's timing.
Its two binary searches for each packet became a hash table, which matters only with thousands of routers, and was not measured.

## Next

1. Fewer turns and packets. A turn that only reads an ack costs half of one that relays a cell.
2. Denser code that many routers share. The optimising compiler gave 0.66 of the thread's time, and eight routers in one JVM 0.74, in a review's runs.
3. The layers above links, which are now two fifths of the time. They allocate 8 to 40 kB a turn, mostly in streams. Under the quick compiler, making a lambda that captures is a call into the JVM.
4. On cores that another program filled for two minutes, routers rested, and the median wait doubled. Resting freed little there.
5. `Libc` has system call numbers for 64-bit ARM, RISC-V and LoongArch, from the kernel's headers. None of those was run. PowerPC and s390 now use the JDK's slower calls.
