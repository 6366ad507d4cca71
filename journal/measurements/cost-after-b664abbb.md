# What the fixes after `b664abbb` cost

2027-01-10. Each pair of commits ran in turn, the older first, on 32 virtual cores of an AMD EPYC that ran nothing else. The three seeds were new, and each cell has them in order. These are all the runs that were made.

**The answer.** Waits are about the same, and a busy address's thread takes a third to a half of what it did. **A router takes 8% more CPU and 2.5 MB more memory, and a small network that has just started a fifth more CPU, or far more. A busy address fell behind in one run of four.**

The warm-ups were short. Messages of a router's first 90 s are [excused](../../scenarios/FORMAT.md), so the reports' waits and failures leave out a part of the storms' messages, and most of the 100 routers'. The busy address's figures count every message.

## A storm among 1,000 routers

**Real**, on seeds 12201 to 12203. It is [the usual storm](the-stops-on-crowded-machines.md), shortened: `warmup_s=30`, `--duration 90`, and the deaths from 20 s. No message failed, and no promise broke.

| | `b664abbb` | `ca4bc835` |
| --- | --- | --- |
| CPU that the host withheld, s | **1,251**; 16; 11 | **1,733**; 3; 2 |
| p99 of the worst ten seconds, s | 7.45; 3.17; 2.54 | **17.2**; 2.36; 2.57 |
| of the whole run | 6.29; 1.88; 1.94 | 11.7; 1.85; 2.06 |
| its median, ms | 1,584; 833; 872 | 2,407; 858; 960 |
| slowest restart, s | 27.3; 8.3; 9.3 | 24.9; 8.7; 8.9 |
| CPU, ms a second for each router | 21.2; 20.5; 21.5 | 22.3; 22.2; 23.2 |
| packets, likewise | 78.9; 77.0; 83.9 | 70.2; 81.9; 87.7 |
| median PSS, MB | 39.9; 39.5; 39.8 | 42.4; 42.1; 42.6 |

In the first pair the host withheld up to 29% and 40% of the time. In the two quiet pairs, the new code's cores were 5 to 14 points fuller before the deaths. That is with the same rule for rests, so the fuller cores that were blamed on [the other rule](../decisions/who-rests.md) have another cause.

**The goal of 2.0 s is missed.** The worst ten seconds of the quiet runs are during the deaths, and what stands in the way is [the repair after a dead tunnel](the-stops-on-crowded-machines.md#old-and-new-in-turn).

## Small cases

On seeds 12301 to 12303. The six ran side by side, each on its own cores. The host withheld at most 14 s in a run, and no promise broke.

| case | | `b664abbb` | `5f8393e0` |
| --- | --- | --- | --- |
| **real**, a busy address | µs a message in the last 30 s, collections included | 379; 401; 336 | 127; 122; 155 |
| | p99 of the first 10 s, s | 4.9; 1.5; 1.9 | 5.4; 1.7; **13.7** |
| | of the worst later 10 s | 1.8; 1.8; 2.5 | 1.9; 2.5; **never** |
| | without a receipt, of 106,000 | none | 0; 0; **1,057** |
| **real** `everyday`, 100 routers | p99, s | 1.50; 1.38; 1.57 | 1.51; 1.50; 1.70 |
| | of first contacts | 1.52; 1.56; 1.95 | 2.19; 1.96; 1.76 |
| | CPU, ms a second for each router | 23.4; 21.0; 16.8 | **28.6; 26.6; 29.9** |
| | packets, likewise | 80.6; 71.0; 61.0 | 85.1; 85.0; 89.2 |
| | bytes on the wire for each byte | 44.9; 39.7; 35.1 | 49.4; 51.1; 55.1 |
| **real**, 1 MiB by SOCKS* | median of seven, s | 2.83; 1.99; 2.24 | 1.71; 1.93; 1.46 |
| | the slowest | 3.76; 2.59; 3.01 | 1.88; 3.84; 2.01 |
| simulated `everyday` | p50, ms | 778; 626; 682 | 756; 674; 712 |
| | p99 | 1,517; 1,319; 1,443 | 1,480; 1,358; 1,475 |
| simulated `outage` | p50, ms | 755; 725; 820 | 741; 765; 790 |
| | p99 | 2,748; 3,796; 4,714 | 2,755; 2,812; 4,751 |
| simulated sizes, median of 20, s | 100 kB to a new address | 1.34; 1.07; 1.19 | 1.34; 1.04; 1.28 |
| | on an open stream | 0.98; 0.84; 0.92 | 0.99; 0.83; 1.02 |
| | 1 MiB to a new address | 2.06; 1.83; 2.06 | 2.09; 1.88; 2.09 |
| | on an open stream | 1.67; 1.64; 1.64 | 1.64; 1.47; 1.68 |
| | the slowest 1 MiB | 2.81; 2.31; 2.36 | 3.54; 2.46; 3.71 |

\* The larger first allowance was [taken back](../decisions/byte-streams-in-one-flight.md#taken-back) after this commit, so do not expect this gain of later ones.

No other case failed a message. The simulated waits are within 10% of the release's or better, but for one median at 11% and the slowest 1 MiB.

**The busy address's third run** confirmed 1,440 to 1,650 of its 2,000 messages a second to the end, with its thread about a quarter busy. The release kept up on that seed.
The same commit and seed then ran alone on another such machine, and kept up: 126 µs, a p99 of 6.3 s at first and then 2.0 at most, and every receipt. So it comes by chance, and [was not traced](../bugs/crowd-waits-for-the-compiler.md).

**The extra CPU was not traced** either. In the storms and among the 100 it comes with more packets, which the simulated 200 do not show. Routers that promote themselves to floodfills are a suspect. The 100 were at most 105 s old, so their cost is not that of a settled network.

    scripts/busy-thread scenarios/cost/busy-address.json DIR --duration 60
    ./hollowmere bench scenarios/everyday.json --routers 100 --ramp 20 --set warmup_s=25 --duration 60 --out DIR
    ./hollowmere lab transfers scenarios/transfers/internet.json --routers 36 --line server --pairs 7 --via socks --sizes 1MiB --set warmup_s=20
    ./hollowmere sim scenarios/everyday.json --routers 200 --set warmup_s=40 --duration 100 --crypto stand-in --out DIR
    ./hollowmere sim scenarios/outage.json --routers 100 --set warmup_s=40 --duration 150 --crypto stand-in --out DIR \
        --set events.0.at_s=20 --set events.1.at_s=100 --set events.1.for_s=40
    ./hollowmere lab sizes scenarios/transfers/sizes.json --sizes 100kB,1MiB --cases first,warm

The first had eight cores, and the next two six each.

## Against the first that worked

By [`lab busy kills --seconds 15`](against-first-working.md), **real**. **The waits were lost,** since the measuring script kept the wrong line of the output. What remains includes starting and stopping the 60 routers, and the driver.

| | `e2258d34` | `5f8393e0` |
| --- | --- | --- |
| the whole run, s | 35.4; stopped at 62; 39.6 | 33.0; 31.6; 32.3 |
| the machine's CPU, s | 164; 168; 169 | 178; 178; 182 |

[An earlier comparison](against-the-release-and-peers.md) has waits.
