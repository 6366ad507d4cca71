# `unsteady` and `everyday` on real processes

*2027-01-05. Old is `15ca741` and new is `329f9a2d`. All figures are real.*

**The question.** In [one earlier pair](../decisions/smaller-receipts.md#unsteady-on-real-processes) of `unsteady`, a router's CPU time rose from 44.6 to 69 ms a second, and 21 messages failed. Does that repeat?

**The misses.**

- **`unsteady` misses its p99 target in all three new runs**: 2.12, 2.42 and 2.16 times the floor's, against 2.
- **`everyday` sends 6% more packets**, in every pair. Its median p50 is 5% longer and its median p99 3% longer, but those ranges overlap.
- `unsteady` tries 10% more tunnel builds.
- **The earlier rise in CPU time is still unexplained.** It did not repeat, but the seed, the length and the commit all differ.

**The gains.** In `unsteady` the new router failed no message, where the old one failed 150 to 319. Its p99 was 4.3 to 4.9 s, against 9.8 s at best.
Its CPU time was never above the old router's range. PSS fell by 5 to 7%. No promise was broken in any run.

## The method

As in [the last comparison](real-processes-after-15ca741.md#the-method): one virtual machine of 32 cores that ran nothing else, old and new alternately, old first, three times each, with a new seed.
Each run took 4.5 minutes, and was these two commands at once. The old commit has no `unsteady.json`, so both sides read one copy of the new commit's.

```
./hollowmere bench scenarios/unsteady.json --seed 12701 --ramp 25 --set warmup_s=65 --duration 115 --routers 200 \
    --set events.0.over_s=85 --set events.1.at_s=60 --out out/a
./hollowmere bench scenarios/everyday.json --seed 12701 --ramp 25 --set warmup_s=65 --duration 115 --routers 120 --out out/b
```

## Every run

Waits are in ms. A failed message waits for ever, so a p99 is infinite when over 1% fail. "Failed" and the waits leave out the [excused](../../scenarios/FORMAT.md).
Packets are for each router and second, bytes are wire bytes for each confirmed byte, CPU is in ms for each router and second, and PSS is the median router's, in MB.
A ratio of medians is bold where the two ranges lie apart; the others show no change.

`unsteady`, 200 routers. Each run sent 33,855 messages, of which 2,197 to 2,213 were excused. The floor's p99 is 2,042.

| run | failed | p50 | p99 | over floor | first contact, p99 | worst minute | builds tried | packets | bytes | CPU | PSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 195 `no_capacity` | 1,205 | 9,766 | 4.78 | infinite | 23,368 | 4,414 | 120.4 | 28.3 | 34.0 | 36.4 |
| new 1 | 0 | 1,324 | 4,333 | 2.12 | 5,724 | 5,059 | 5,440 | 119.4 | 27.5 | 30.8 | 35.1 |
| old 2 | 146 `no_capacity`, 173 `timeout` | 1,447 | infinite | infinite | infinite | infinite | 4,363 | 129.4 | 31.2 | 38.6 | 37.6 |
| new 2 | 0 | 1,389 | 4,934 | 2.42 | 6,982 | 6,104 | 4,814 | 116.5 | 27.0 | 38.6 | 34.9 |
| old 3 | 93 `no_capacity`, 57 `timeout` | 1,413 | 24,406 | 11.95 | infinite | 34,326 | 3,409 | 124.3 | 30.3 | 43.8 | 37.9 |
| new 3 | 0 | 1,361 | 4,415 | 2.16 | 5,644 | 5,024 | 4,717 | 116.4 | 27.1 | 31.3 | 35.1 |
| old, median | 195 | 1,413 | 24,406 | 11.95 | infinite | 34,326 | 4,363 | 124.3 | 30.3 | 38.6 | 37.6 |
| new, median | 0 | 1,361 | 4,415 | 2.16 | 5,724 | 5,059 | 4,814 | 116.5 | 27.1 | 31.3 | 35.1 |
| **new over old** | | 0.96 | **0.18** | | | **0.15** | **1.10** | **0.94** | **0.90** | 0.81 | **0.93** |

The new router's worst minutes are 2.48, 2.99 and 2.46 times the floor's p99.

`everyday`, 120 routers. Each run sent 8,389 messages, of which 571 to 574 were excused. The floor's p99 is 1,555.

| run | failed | p50 | p99 | over floor | first contact, p99 | worst minute | builds tried | packets | bytes | CPU | PSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 0 | 680 | 1,386 | 0.89 | 1,600 | 1,471 | 187 | 44.8 | 23.7 | 15.8 | 35.2 |
| new 1 | 0 | 665 | 1,352 | 0.87 | 1,542 | 1,364 | 97 | 48.4 | 23.7 | 14.1 | 33.9 |
| old 2 | 0 | 654 | 1,348 | 0.87 | 1,581 | 1,379 | 166 | 46.3 | 24.6 | 17.5 | 35.8 |
| new 2 | 0 | 740 | 1,484 | 0.95 | 1,725 | 1,489 | 131 | 48.6 | 23.7 | 18.0 | 33.6 |
| old 3 | 0 | 701 | 1,435 | 0.92 | 1,691 | 1,515 | 188 | 45.9 | 24.4 | 20.0 | 35.7 |
| new 3 | 0 | 715 | 1,433 | 0.92 | 1,719 | 1,483 | 97 | 48.8 | 23.7 | 14.8 | 33.9 |
| old, median | 0 | 680 | 1,386 | 0.89 | 1,600 | 1,471 | 187 | 45.9 | 24.4 | 17.5 | 35.7 |
| new, median | 0 | 715 | 1,433 | 0.92 | 1,719 | 1,483 | 97 | 48.6 | 23.7 | 14.8 | 33.9 |
| **new over old** | | 1.05 | 1.03 | | 1.07 | 1.01 | **0.52** | **1.06** | 0.97 | 0.84 | **0.95** |

## Where the CPU time goes

The threads of the `unsteady` routers were read from `/proc/PID/task/*/stat`, 105 and 195 s into each run. The unit is again ms for each router and second.
The last column is how long the machine's virtual CPUs waited for the physical host's in the whole run, which other tenants cause.

| run | router thread, user | router thread, system | compiler | VM thread, which collects garbage | waiting for the host, s |
| --- | --- | --- | --- | --- | --- |
| old 1 | 23.8 | 7.6 | 2.0 | 0.2 | 38 |
| new 1 | 21.7 | 6.2 | 2.6 | 0.3 | 38 |
| old 2 | 28.4 | 8.6 | 2.0 | 0.2 | 179 |
| new 2 | 28.1 | 8.9 | 3.1 | 0.4 | 576 |
| old 3 | 30.7 | 10.7 | 2.2 | 0.3 | 662 |
| new 3 | 22.9 | 6.5 | 2.6 | 0.3 | 96 |

**A wrong guess: the smaller heap.** Of the changes since `7d5b5f7f`, the young generation of 2 MB and the tighter heap ratios looked the most likely cause. But garbage collection takes 1% of a router's CPU time.
A partial reading of the changes to the tunnels and to the stream scheduler found no timer or loop that could spin.

**CPU time follows the load on the host.** On each side and in both scenarios, the runs rank by CPU time as they rank by waiting for the host. New 2 used 23% more than new 3 in `unsteady`, for the same packets, and 22% more in `everyday`.
So the ratios of 0.81 and 0.84 are partly noise. In the first pair, where both sides waited equally, they are 0.91 and 0.89.
A busy host may also explain the earlier pair. That is a guess: its rise was 55%, nearly twice the largest spread seen here.

## The limits

- **One seed, three runs, small networks.** Three runs of one plan without a failure do not show that the earlier 21 failures are cured.
- **The traffic lasts 115 s, against 170 s in the earlier pair.** The second event applies for the last 55 s of it, against 80 s. The old router's failures began at about that event, and both routers' CPU time was higher in the second minute.
- The machine was 23 to 41% busy on average and 73% at most. The driver was at most 103 ms late, in new 2, and at most 29 ms in the others.
- Each side ran its own commit's harness, which is inside each router and counts in its CPU and PSS.
