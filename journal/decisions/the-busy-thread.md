# What a message costs a busy address's thread

2027-01-10.

**The problem.** Over real distance, b664abbb's thread took 290 µs a message, and collections 13% more. The goals were 110 µs in all, and 8,000 confirmed messages a second with a p99 under 2 s.

All figures are real: `scripts/busy-thread`, or an earlier form of it, with `scenarios/cost/busy-address.json` or `growing-address.json`.

## Results

**Both goals are missed.** A message costs half of what it did, and the rate is about doubled.

2,000 messages a second for 60 s, on eight cores of a busy Xeon, in turn, on seeds 1 to 3. That machine is slower than the one on which 290 µs were measured, or was fuller.

| | b664abbb | now |
| --- | --- | --- |
| µs a message in the last 30 s, collections included | 399; 421; 401 | **199; 192; 187** |
| the worst p99 of those three 10 s | 1.7; 7.5; 14.4 s | 1.6; 1.2; 32.5 s |
| p99 of the first 10 s | 2.4; 2.0; 6.0 s | **10.0; 8.7; 24.6 s** |
| refused, of about 107,000 | 0; 0; 66 | 0; 0; 57 |
| the address's tunnels lost | 0; 5; 0 | none |
| MiB resident at the end | 109; 162; 140 | 251; 225; 234 |

**The price is the third row.** This crowd comes all at once, and meets the seconds in which all code is compiled again. Without the compiler that p99 was 6.1 s in one run, so it may not be the only cause.
With seed 3, some other router's thread ran for 50 to 75% of the time in both versions, and both were slow throughout. That was not traced.

Three earlier pairs were spoilt, since the cores were 99% busy before any traffic in the one that was examined. They took 412, 353 and 609 µs against 247, 145 and 581, and failed 0, 0 and 43,934 messages against 9,422, 636 and 71,058.
So **on starved cores the new code did worse**, in all three. That was at 5a6a1c46, before later changes to overload, resting and the compiler's trigger, and it was not run again.

A growing load, on 80 routers and 32 EPYC cores of their own, in turn, at 5a6a1c46:

| | b664abbb, two runs | 5a6a1c46, three runs |
| --- | --- | --- |
| the most confirmed a second, in 10 s with no failure and a p99 under 2 s | 604; 2,792 | **7,727; 1,331\*; 7,241** |
| the most at all | 3,296; 3,545, and then it collapsed | 7,727; 6,307; 7,241 |
| µs a message from 4,800 offered a second on, collections included | | 103 to 124; 118 to 181; 101 to 119 |

\* One message failed. At 5,662 a second the p99 was 1.4 s, and 22 failed. That run's cores waited 127 s for their host, against 9 and 44.

At 7,900 offered, two runs of three refused callers. Two also did so [while the compiler came on](compiler-on-demand.md#the-form-that-ships), which now happens sooner. These runs were not repeated after that change.

## Each change

On eight cores of a busy Xeon, at 2,000 messages a second. One build varied by a tenth from one 10 s to the next, so small changes are given as shares of async-profiler's samples. Each is of one run.

| change | its own gain |
| --- | --- |
| **A turn only every 8 ms** while an address has a crowd (`CrowdRest`) | With 0, 4, 8 and 16 ms, switched within one run: 250; 183 to 197; 164 to 178; 151 to 157 µs |
| [The optimising compiler](compiler-on-demand.md) | Without it, and with all else, three 10 s took 259; 270; 273 µs, against 179 to 193 on the same seed |
| A young generation of 96 MB, not 16 | Collections fell from 19 to 36 µs to 12 to 15. With 128 MB and cards of 128 bytes they were 8 to 10, but for a full one |
| Ten key agreements a second on the thread, not a hundred | From 11.4% of the thread to 0.7%. They take a third of a millisecond each |
| Base64 by the JDK, into an array of the right size | Jackson's growing buffer had been 13% of all allocation, and the line is now 9% of less. Writing the line went from 3.8% to 2.0% of a faster thread, but the compiler came with it |
| A stream's place without hash tables | Using the place was 1.0%, and no longer shows. Changing a holding still takes 1.1%, so that half showed no gain |
| Lines within 16 KB share a write, not 2 | Not shown. Writes were 3.9% before, and the only later profile had no batches to share |

**The wrong guess** was that the work of a message was the cost. The first profile was taken on cores so full that the thread waited a third of the time, and so worked in batches by itself.
With a core of its own it woke for nearly every packet, and took 260 µs even with C2, against 175 on the full cores. Waking costs system calls, and cells and link packets leave less full.

16 ms was not taken. It saves a tenth more, but delays a receipt twice, and the router's links and whatever it relays once.

## What stands in the way

The thread with C2, in batches, at 175 µs:

| | share |
| --- | --- |
| libsodium's symmetric ciphers and hashes, with their calls | 20% |
| system calls | 13% |
| hash tables | 10% |
| the heap of timers | 4% |
| the lab's recorder and emulated line | 4% or more |
| JSON | 4% |
| the rest, in which no method has 1.5% | 45% |

Each of 6,000 streams gets a message every 3 s, so its objects have probably left the cache by then. No counter of misses was read. A message also allocates about 20 KB, and nearly half of that is its bytes being copied, five times.

**More threads were not built.** By the profile, decrypting cells and garlic on workers would move 12% of the thread, the UDP calls 7%, and the application's socket 10%, each less the cost of handing over.
The other seven tenths are streams, tunnels and links, which share their state. To divide those is to run two routers, and [slots](slots.md) already do that.

**The rate ends before the thread is full.** From about 7,300 a second it runs for two thirds of the time, and collections take a seventh. With so little left, one pause can make the address pause and refuse its callers.
The intervals with 19 to 23 µs of collections, against 12 to 14, are probably those with a full collection, which `HeapTrimmer` asks for whenever a large heap has grown by a quarter. Fewer would take more memory.

**Later,** on eight quiet EPYC cores, a message took [127, 122 and 155 µs, against 379, 401 and 336](../measurements/cost-after-b664abbb.md#small-cases). So 110 is still missed. The growing load was not run again.
