# `50aeddb2` against two earlier releases, Tor and i2pd

*2027-01-08. All figures are real.*

**The question.** What do users get from `50aeddb2`, against the last release (`179b17f6`), the first commit that worked (`e2258d34`), and the peers?

**The answer.** Its p99 was lower than the older commit's in every pair of runs: by 7 to 17% on an ordinary day, and 13 and 23 times while relays were killed, [with a timer that has since been lengthened](#the-limits). None of its messages failed.
It sends fewer bytes. **It takes 5 to 8% more memory than either, and more CPU on `everyday`.** CPU fell only with SAM clients, against `179b17f6`.

All four [targets for a router's cost](../decisions/upkeep.md) are **missed**. That entry has the roofline, and what limits the CPU.

| target, on `steady` | measured |
| --- | --- |
| at most 1.5 times Tor's CPU for each message | 2.64, 2.43, 2.63. `179b17f6` had 3.87, 3.19, 3.31 |
| at most 0.8 times Tor's bytes | 0.86, 0.87, 0.88. `179b17f6` had 1.25, 1.22, 1.26 |
| no more memory than `179b17f6` | 1.08 times in each run, which is 1.2 times Tor's |
| a p99 under 1.56 s | 1.41, 1.65, 1.65: met in one run of three |

## The method

A quiet 32-core virtual machine (AMD EPYC). Old and new ran alternately, old first, three times each, with the new seeds 775201, 775202 and 775203. These are all the runs that were made.
Each run had five networks at once, on separate cores by `taskset`. Tor and i2pd ran in all six, so that old and new had the same neighbours.

| cores | network | in an old run | in a new run | warm-up, s |
| --- | --- | --- | --- | --- |
| 8 | emulated `steady` | Tor 0.4.9.11 | the same | 200 |
| 6 | emulated `steady` | i2pd 2.45.1 | the same | 200 |
| 6 | emulated `steady` | `179b17f6` | `50aeddb2` | 165 |
| 6 | emulated `everyday` | `e2258d34` | `50aeddb2` | 130 |
| 6 | `bench`, and then `lab busy kills` | `179b17f6`, and then `e2258d34` | `50aeddb2` | 65 for `bench` |

**The traffic was shortened to 120 s**, from `steady`'s 660 and `everyday`'s 1,260. The warm-ups of `steady` (240 s) and of `bench` (120 s) were shortened too.

```
./hollowmere bench scenarios/everyday.json --seed SEED --ramp 25 --set warmup_s=65 --duration 120 --routers 120 --out out/b
./hollowmere lab busy kills CHECKOUT/hollowmere --seconds 25
```

`e2258d34` has no `bench`, so its `everyday` ran through SAM on [the emulated internet](against-i2pd-and-tor.md), which is not part of this repository.
That was given `--routers 100 --seed SEED --warmup W --duration 120`. Tor and i2pd are Debian 12's, installed without the packages that they recommend. i2pd had the five tunnels each way at which it does best.

In the tables, a run is named by its seed's last digit. Bytes are wire bytes for each confirmed byte, and memory is the median router's PSS.
Failures and waits leave out the [excused](../../scenarios/FORMAT.md). The floor is 836 ms at p50 and 1,555 ms at p99.

## `everyday` against `179b17f6`

By `bench`, with 120 routers. Waits are in ms. CPU, in ms, and packets are for each router and second. The checker found no promise broken, and the driver was at most 20 ms late.

| run | sent | excused | failed | p50 | p99 | first contact, p99 | CPU | bytes | packets | memory, MB | the largest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 9,852 | 568 | 0 | 752 | 1,723 | 2,222 | 15.25 | 25.01 | 57.3 | 35.9 | 41.9 |
| new 1 | 9,852 | 545 | 0 | 700 | 1,437 | 1,870 | 17.42 | 23.73 | 58.0 | 38.4 | 45.6 |
| old 2 | 9,020 | 609 | 5 | 580 | 1,403 | 2,022 | 15.08 | 26.63 | 56.2 | 35.8 | 42.9 |
| new 2 | 9,020 | 611 | 0 | 602 | 1,253 | 1,479 | 19.98 | 25.44 | 57.0 | 38.2 | 46.7 |
| old 3 | 9,308 | 542 | 0 | 733 | 1,552 | 1,989 | 15.04 | 25.28 | 55.8 | 36.4 | 45.5 |
| new 3 | 9,308 | 544 | 0 | 601 | 1,281 | 1,624 | 15.76 | 24.07 | 56.4 | 38.4 | 46.3 |

New over old, pair by pair: p99 0.83, 0.89, 0.83; **CPU 1.14, 1.32, 1.05**; bytes 0.95, 0.96, 0.95; **memory 1.07, 1.07, 1.06**.
The extra CPU was not traced. Each side ran its own commit's harness, which counts in a router's CPU and memory. Of the five failures, four were `timeout` and one `stream_closed`.

## `everyday` against `e2258d34`

On the emulated internet, with 100 routers and SAM clients. Waits are in ms, and CPU is in ms for each confirmed message.

| run | sent | excused | failed | p50 | p99 | first contact, p99 | CPU | bytes | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 7,890 | 0 | 0 | 681 | 1,507 | 1,517 | 18.27 | 45.8 | 39.6 |
| new 1 | 7,890 | 0 | 0 | 646 | 1,302 | 1,536 | 18.85 | 24.6 | 41.7 |
| old 2 | 7,753 | 293 | 0 | 749 | 1,742 | 1,726 | 20.27 | 46.7 | 40.0 |
| new 2 | 7,753 | 293 | 0 | 720 | 1,534 | 1,897 | 24.43 | 25.6 | 42.4 |
| old 3 | 7,652 | 104 | 0 | 819 | 1,935 | 1,805 | 19.71 | 46.6 | 39.8 |
| new 3 | 7,652 | 104 | 0 | 797 | 1,702 | 1,896 | 21.18 | 27.8 | 42.5 |

New over old: p99 0.86, 0.88, 0.88; **a first contact's p99 1.01, 1.10, 1.05**; **CPU 1.03, 1.21, 1.07**; bytes 0.54, 0.55, 0.60; **memory 1.05, 1.06, 1.07**.

## While relays are killed, against `e2258d34`

By [`lab busy kills`](against-first-working.md), with `50aeddb2`'s driver for both: 2,000 messages on loopback, while 12 of 60 routers are killed. That comparison used to be a tie.

| run | p50, ms | p90, ms | p99, ms | not confirmed | CPU of the 20 hosts, s |
| --- | --- | --- | --- | --- | --- |
| old 1 | no result | | | | |
| new 1 | 13 | 21 | 458 | 0 | 25.4 |
| old 2 | 10 | 1,685 | 13,254 | 0 | 17.5 |
| new 2 | 11 | 19 | 581 | 0 | 24.5 |
| old 3 | 9 | 68 | 3,471 | 0 | 16.8 |
| new 3 | 10 | 16 | 261 | 0 | 23.2 |

Old 1 had started its routers, but had not finished when the 85 s or less that it was allowed ran out. Why is not known. **The new hosts use 1.4 times the CPU.**

## `steady` beside Tor and i2pd

100 routers each. Waits are in seconds, and CPU is in ms for each confirmed message. The numbers sent and excused are those of the emulated `everyday` above.
Every destination was reached in the warm-up. No system duplicated, reordered or corrupted a message, and no router failed by itself.

| run | system | failed | p50 | p99 | confirmed first contacts, p99 | CPU | bytes | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | `179b17f6` | 0 | 0.70 | 1.51 | 2.11 | 30.10 | 40.0 | 40.4 |
| | Tor | 0 | 0.97 | 9.4 | 12.4 | 7.78 | 32.0 | 36.6 |
| | i2pd | 253 | 0.96 | 4.3* | 6.6 | 17.47 | 56.5 | 4.7 |
| new 1 | `50aeddb2` | 0 | 0.68 | 1.41 | 1.64 | 22.04 | 27.0 | 43.7 |
| | Tor | 0 | 0.99 | 9.4 | 12.0 | 8.36 | 31.4 | 36.2 |
| | i2pd | 273 | 0.97 | 4.0* | 6.3 | 19.25 | 56.4 | 4.7 |
| old 2 | `179b17f6` | 0 | 0.75 | 1.80 | 2.35 | 27.75 | 38.4 | 40.3 |
| | Tor | 141 | 1.14 | 12.1* | 33.8 | 8.71 | 31.5 | 36.3 |
| | i2pd | 180 | 1.01 | 11.8* | 20.3 | 17.91 | 55.0 | 4.7 |
| new 2 | `50aeddb2` | 0 | 0.74 | 1.65 | 2.16 | 28.45 | 27.7 | 43.7 |
| | Tor | 132 | 1.14 | 21.7* | 38.0 | 11.71 | 31.8 | 36.3 |
| | i2pd | 180 | 1.04 | 20.9* | 29.9 | 23.89 | 54.9 | 4.7 |
| old 3 | `179b17f6` | 0 | 0.85 | 1.96 | 2.41 | 29.65 | 39.7 | 40.4 |
| | Tor | 35 | 1.24 | 15.7 | 17.5 | 8.95 | 31.4 | 36.3 |
| | i2pd | 223 | 1.20 | 24.0* | 30.1 | 19.47 | 56.4 | 4.7 |
| new 3 | `50aeddb2` | 0 | 0.82 | 1.65 | 1.93 | 22.48 | 28.2 | 43.8 |
| | Tor | 36 | 1.28 | 16.8 | 17.3 | 8.55 | 32.0 | 36.1 |
| | i2pd | 206 | 1.21 | 26.0* | 30.2 | 18.51 | 57.1 | 4.7 |

\* Among confirmed messages: more than 1% failed, so the true p99 is for ever.

`50aeddb2` over `179b17f6`: p99 0.93, 0.92, 0.84; CPU 0.73, 1.03, 0.76; bytes 0.68, 0.72, 0.71. Over i2pd: CPU 1.14, 1.19, 1.21; half the bytes; nine times the memory.

These ratios to Tor are worse than [the two runs made earlier](../decisions/upkeep.md#on-real-processes), which had 2.3 times the CPU and 0.80 times the bytes. Our own bytes were 24 there.
The code, the seeds, the cores and our warm-up all differ, and the cause was not looked for. Tor took 69 MB there and 36 MiB here. A guess is that it had its GeoIP tables there. **The smaller figure is the fair one.**

## The limits

- **The physical host was short of CPU during new 2.** The virtual cores waited 447 s in all, against 2 to 44 s in the other runs. Tor and i2pd each took a third more CPU than in old 2, so that run's CPU can be compared only within itself.
  The p99 lateness of i2pd's driver was 11.9 ms there, over the limit of 10. Elsewhere it was at most 6.8 ms, and the emulator's at most 2.3 ms.
- **The runs are short, and the networks small.** No tunnel lives out its ten minutes, churn removes about one router, and about 80 messages decide each p99. The JVMs are only minutes old.
- **Five networks shared the machine's caches and memory.** A router alone may take less CPU.
- **i2pd 2.56 [did much better](against-i2pd-and-tor.md) than 2.45.1**, and was not run. Kills on the emulated internet are silent, which is hard on the peers' TCP links.
- **Two later changes were not measured:** `cbfce573` and `1f80aec6`. The second waits 1.2 s for a silent guard, where the measured code waits 0.3 s. So expect a longer tail under kills from what ships.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
