# On real processes an outage's p99 was ten times the floor

    Findings: new
    Status: fixed
    Test: OutageShortOfCpuTest, LoadShedderTest, CpuLoadTest

**How it showed.** `./hollowmere bench scenarios/outage.json --routers 100 --set warmup_s=60`, on seven or eight cores, beside other work. The floor is 1.56 s, and the simulator gave at most 1.35 times that.

| commit and seed | p50; p90; p99, ms | failed | builds tried; refused |
| --- | --- | --- | --- |
| d44848da, 6101 | 831; 2,093; 15,900 | 0 | 19,623; 8,160 |
| d44848da, 6102 | 809; 2,952; 14,635 | 0 | 25,126; 10,490 |
| 179b17f6, 6102 | 798; 4,531; 24,076 | 31 | 26,567; 16,277 |

On a quiet machine and another seed, `179b17f6` had had 2.6, 3.0 and 9.1 s.

## The cause

Seed 6102 was run again, cut down to 115 s, with each router's counters written out every second.

1. **The cores were full.** The report said 61% busy, but that was of all 32. The run's eight were at 60% before the kill, and 99% after it. The profile is flat: half is Java code, much of it still interpreted, and a sixth the compiler.
2. Turns came late, and the pacer then sent only one lead in each. So home lines of 8 Mbit/s had a standing queue. Their estimates of their capacity were right.
3. Just over half of this seed's relays were servers, so the median line was over three times as wide as theirs, and **21 of 25 home relays shed their tunnels**. One went from 366 to 29.
4. Servers hold about 480 tunnels. They filled up, and refused for memory and then for CPU. The replacements kept the cores full for 20 s.

## The fix

A relay compares itself with the median capped as the weights of paths are, since tunnels that leave it are no likelier to find a server. The pacer makes up for late turns. `bench` reports how busy its own cores are.

One run each, on eight cores. A *slow* message took over 2,330 ms.

| slow messages, of 18,980 | after the kill | after the narrowing | builds tried; refused |
| --- | --- | --- | --- |
| real, before | 2,628 | 1,789 | 16,246; 5,182 |
| real, with only the cap on shedding | 68 | 1,136 | 5,622; 1,170 |
| simulated, before | 70 | 1,369 | 6,182; 1,208 |

In this short form the dead are still dead when the lines narrow, so that event is harsher than in `outage`. The rest of the machine was shared, so some of the difference may be its doing.

**What the simulator missed.** It charges 185 µs for waking and 3.4 for a packet, so a router that never sleeps becomes fifty times as efficient. One of a hundred young JVMs on eight cores does not:
it pays about 100 µs for each packet in or out. A line's `packet_us` now says so. `OutageShortOfCpuTest` then has 37% of its builds refused without the two fixes, and 5% with them.

**Wrong guesses:** that trains under-measured the lines; that false stalls replaced the tunnels; that drawing paths was a hot spot.

Cores that are fuller still caused [a collapse with another cause](../decisions/lateness.md).

**The whole scenario afterwards**, at 635b8825, on 24 cores that were at most 75% busy, with two new seeds. Nothing failed, and no promise broke. The target of 1.5 times the floor is still missed.

| seed | p50; p90; p99, ms | over the floor | worst minute's p99, ms | builds tried; refused |
| --- | --- | --- | --- | --- |
| 9301 | 733; 1,074; 2,407 | 1.55 | 6,803 | 6,752; 531 |
| 9302 | 689; 1,038; 3,479 | 2.24 | 7,098 | 6,789; 1,487 |
