# The optimising compiler, once a router is busy

2027-01-08.

**The problem.** [One address](one-address-under-load.md) met its rates only with HotSpot's optimising compiler (C2), and only a router with a stated line of 300 Mbit/s had that.
[C2 costs a quiet router](router-cpu-and-memory.md) a quarter more CPU and at least a third more memory, and nothing at a router's start says that its address will be popular.

## Options

| option | verdict |
| --- | --- |
| Choose at the start, from the role or from the last run | On paper. An application opens its address later, so its first crowd would meet the slow router, and every quiet site would pay |
| Start again when busy | On paper. It ends every stream |
| Counters in the quick compiler's code | Measured earlier: 12% of a quiet router's CPU |
| Exclude C2 by a directive, and lift it | On paper. An excluded method is profiled first, then marked for good, and compiled again without counters |
| The white-box interface | On paper. It needs a class of the JDK's tests on the boot path |
| **Start with both compilers, and write `TieredStopAtLevel` in the running JVM** | Chosen |

HotSpot reads that flag at each decision, and exports its address for debuggers. So the start of `main` lowers it to 1, and `LoadDetector` raises it again.
Code of level 1 has no counters, and would stay. But without `AlwaysRecordEvolDependencies` the first reloading of any class discards all compiled code, so the router has JVMTI reload `Void`.

**This rests on two things that HotSpot does not promise.** If the flag is not found, the router has both compilers from the start. If the code is not discarded, it stays as slow as before. `OptimisingCompilerTest` fails in either case, so run it on each new JDK.
Only Linux on x86-64 was run.

## A busy router

Real processes: `testnet up --routers 24` with no option, on 32 cores of their own, old and new alternately, three times. `lab busy streams --seconds 5,10,10` from twelve senders, and for four slots `--in-flight 3000`.

| messages a second | before | now |
| --- | --- | --- |
| one router, the first 5 s | 12,262; 11,055; 12,758 | 15,815; 14,398; 14,938 |
| the next 10 s | 13,797; 13,922; 17,430 | **24,762; 21,251; 22,684** |
| the 10 s after those | 14,292; 12,522; 16,670 | **27,448; 23,359; 24,756** |
| µs of its thread for each, then | 60; 69; 52 | 32; 37; 35 |
| MiB resident, then | 134; 136; 134 | 152; 157; 147 |
| four slots, the first 5 s | 43,429; 46,366; 45,864 | 35,130; 41,957; 37,427 |
| the next 10 s | 42,954; 50,949; 51,738 | **59,978; 64,653; 61,284** |
| the 10 s after those | 50,591; 52,364; 52,888 | **63,199; 71,849; 69,447** |

No message failed or was wrong. In the new runs the contacts below came between the two tests, so the senders of the four slots had C2 too.

| `lab busy contacts`, 5,000 a second for 6 s, three rounds, to the warm router | p99, s |
| --- | --- |
| before, in one earlier run, to a cold router | 18.2; 10.4; 10.4 |
| now, run 1 | 0.99; 0.31; **10.8** |
| run 2 | **3.7; 8.6; 8.6** |
| run 3 | 1.5; 0.34; 0.50 |

All were confirmed, but **in four rounds of nine the router fell behind**, with only 1.4 to 2.1 cores in use, against 2.3 to 2.9 in most others. So the receiver's CPU was not the limit.
By reading, four seconds of queues lower the published share, and twelve senders then owe thousands of stamps. The queues may be at the testnet's lines of 200 Mbit/s: with gigabit lines, an earlier p99 was 15 ms. That was not traced.
A router that meets this rate cold does worse: the first version below had a first round of 11 to 22 s, with 2 to 10 of 30,000 refused.

**The price** is 10 to 37 s of CPU for compiling, once, and about a second in which the router runs at half speed. For some five seconds it can be a fifth slower than it would have been. It never goes back to level 1.

### The first version missed

It turned C2 on at 0.4 cores, and kept the young generation of about 6 MB. One router then took 9,400 to 21,500 messages a second, in twelve rounds of 5 s, with dips long after its own warming up.
The guess is that senders and relays crossed that low threshold one after another, and each stalled a part of the load. Six compiler threads gave no steadier rate, and took 60 MB more.

Three things were then changed together, and not timed apart: 0.6 cores; the largest young generation at once, since collection was 14% of the profile, and nearly all of it a scan of the same streams; and five workers for key agreements, not three.

### What is left

With C2, of the router's thread and the collector: reading packets 29%, receipts 17%, handing over 16%, collection 14% before its change, and the application's socket 13%. libsodium is 10%.
The hottest lines are first touches of a stream's objects. [The roofline](one-address-under-load.md#the-roofline) is 7 µs, and the next step is a stream of fewer objects.

## A quiet router

Real routers with SAM clients on an emulated internet, on four cores of a busy machine. Both sets of options ran side by side in each network, on 15 to 25 routers each, for 20 to 60 s in their second to fourth minute.

| five runs | the router's thread, µs a wake-up | the process, ms a second | PSS, MB |
| --- | --- | --- | --- |
| level 1 alone, as before | 324; 247; 260; 397; 236 | 16.9; 13.9; 13.4; 20.2; 11.8 | 41.6; 42.7; 42.5; 43.0; 42.2 |
| **C2 held back** | 340; 268; 286; 416; 246 | 17.8; 12.7; 13.5; 20.8; 11.7 | 41.0; 42.3; 42.5; 42.5; 41.9 |

Memory is no higher, and nor is a start: 0.57 to 0.74 s of CPU against 0.66 to 0.74, six times each. A router alone has 1.2 MB more resident, all of it the JVM's file.

**The CPU is probably about 5% higher.** The processes' sums agree within 1%, but the routers with C2 happened to have fewer wake-ups, and each cost 4 to 10% more. `C1InlineStackLimit` turned out to be halved when C2 is present, and the last two runs have it restored.
In those, a regression on each router's packets and wake-ups still gave 6.5 and 4.7% more, each with a standard error of 3. That takes back most of [what huge pages gain](upkeep.md#huge-pages-for-the-code-alone).

The cause was not found. In both runs the median router had two huge pages of code, against three, perhaps since it lacks a second quick compiler's buffer. `InitialCodeCacheSize=6m` is the thing to try, but the first run had no huge pages at all.

That form is in commit 3fd9f7bd, and was [left out of the tree](sorting-a-refused-change.md).

## The form that ships

2027-01-10. The run of 40,000 had no C2, and its busy addresses fell behind. Giving it to all routers from their start had failed messages, since 32 compiled at once on eight cores.
The switch is as above. What decides, and what happens then, is new. It is only on Linux.

| part | why |
| --- | --- |
| An address with a crowd, which is 500 messages in a second on 500 streams, turns it on at once | See the first attempt, below |
| Any other router needs its *thread* to run for over 35% of the time, for some seconds | The process's time includes its start and its proofs of work, and time in turns includes waiting for a core. On a full machine either would make every router compile |
| Those take turns of 20 s, by a lock on the JVM's program | So a machine has about one compiler at work, however many routers cross the line. Any local user can hold that lock, and so keep a busy relay as slow as it was |
| It is judged in the loop's own report of each second, and a quiet router reads no clock | The earlier form had a timer, and a native call every second. That may have been its 5%, but it was not tested apart |
| `InlineSmallCode` 1,000 and `FreqInlineSize` 150 | Compiling took 13 s of CPU and was nearly over in 20 s, against 25 s and 60 s. The code's speed could not be told apart. One run each |

**A quiet router.** `bench scenarios/everyday.json --routers 40`, for 90 s. Four networks ran at once on eight cores of a busy machine: two seeds, each with these options and with the quick compiler alone.

| | the quick compiler alone | C2 held back |
| --- | --- | --- |
| ms of CPU a second | 24.2; 24.2 | 24.2; 24.9 |
| packets a second | 62.5; 64.0 | 60.3; 62.6 |
| MB of PSS | 39.4; 39.2 | 40.4; 40.2 |

So it costs 1 MB. The CPU is within 3%, but 4 to 6% higher for each packet, so two runs do not rule out the earlier form's cost.

**The first attempt judged only by the thread's share.** But [batching](the-busy-thread.md) kept that near 35% up to 1,900 messages a second. In two runs of three the compiler came on at 2,800 a second, the thread filled,
and 2,600 and 8,200 messages were refused, where b664abbb refused none. In the third it came on at 1,400 a second, and 102 failed.
On cores so full that the thread waited for half of the time, 9,000 and 18,000 were refused in the first minute, some before any compiling.

**What is left.** All compiled code is discarded at once, and the quick compiler needs 2 s to replace it. A crowd that comes all at once meets those seconds.
Discarding it class by class would spread them, but the JDK's classes would then have no profiles. That was not tried.
