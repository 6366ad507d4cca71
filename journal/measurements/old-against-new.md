# Old against new on real processes

*Begun on 2027-01-05, at `e9ba5cd`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The question.** What did the rewrite of links, cells and traffic control change on real processes, with the JVM options that ship?
Old is `cc99feb` and new is `caf5ad4`. All figures are real.

**The answer.** The new router takes 0.59 times the CPU, 0.37 times the memory and 0.59 times the bytes on `everyday`, and its p99 is the same.
With 60 ms of jitter its p99 is 3% *worse*. The targets for memory (40 MB) and packets (55) are met here. Those for CPU (0.45 times) and
bytes (24) are **missed**, and so is a p99 under 0.95 times the floor's in one run of three.

## The method

One virtual machine with 32 cores (AMD EPYC) that ran nothing else. Old and new ran alternately, old first, three times each, with a seed
not used in development. Each run was these two commands at once, in a built checkout:

```
./hollowmere bench scenarios/everyday.json --seed 7301 --ramp 25 --set warmup_s=65 --duration 90 --routers 200 --out out/a
./hollowmere bench scenarios/everyday.json --seed 7301 --ramp 25 --set warmup_s=65 --duration 90 --routers 150 --set network.jitter_ms=60 --out out/b
```

At `cc99feb`, `bench` used the lighter options of `--testnet`. So the old side also had `--jvm=-XX:TieredStopAtLevel=4 --jvm=-XX:ArchiveRelocationMode=1`,
which [undo them](../decisions/router-cpu-and-memory.md). The start-up caches were made beforehand.

## Every run

**No message failed and no promise was broken in any of the twelve.** Waits and the driver's lateness are in ms, CPU is in ms for each
router and second, PSS in MB, bytes are wire bytes for each confirmed byte, and packets are for each router and second.

`everyday`, 200 routers, 10,292 messages in each run; the floor's p99 is 1,555.

| run | p50 | p99 | excused | CPU | PSS, median | PSS, most | bytes | packets | late: mean, most | machine busy: mean, most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 763 | 1,452 | 924 | 22.85 | 97.9 | 191 | 46.0 | 64.1 | 0.19, 13 | 24%, 31% |
| new 1 | 683 | 1,448 | 792 | 14.35 | 35.0 | 44 | 24.8 | 43.7 | 0.12, 4 | 13%, 17% |
| old 2 | 778 | 1,459 | 875 | 26.05 | 96.7 | 192 | 46.4 | 64.7 | 0.20, 7 | 27%, 34% |
| new 2 | 672 | 1,408 | 794 | 19.28 | 36.5 | 57 | 28.1 | 47.6 | 0.14, 5 | 21%, 33% |
| old 3 | 753 | 1,464 | 835 | 26.98 | 97.1 | 203 | 46.3 | 64.7 | 0.22, 9 | 29%, 36% |
| new 3 | 765 | 1,505 | 793 | 15.40 | 35.8 | 49 | 27.1 | 45.6 | 0.13, 5 | 15%, 24% |
| old, median | 763 | 1,459 | | 26.05 | 97.1 | 192 | 46.3 | 64.7 | | |
| new, median | 683 | 1,448 | | 15.40 | 35.8 | 49 | 27.1 | 45.6 | | |
| **new over old** | 0.90 | 0.99 | | **0.59** | **0.37** | 0.26 | **0.59** | **0.71** | | |

With 60 ms of jitter, 150 routers, 8,144 messages in each run; the floor's p99 is 2,181.

| run | p50 | p99 | excused | CPU | PSS, median | PSS, most | bytes | packets | late: mean, most | machine busy: mean, most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 1,148 | 2,097 | 604 | 24.68 | 97.6 | 193 | 52.8 | 72.8 | 0.18, 10 | 23%, 31% |
| new 1 | 1,103 | 2,132 | 575 | 15.36 | 35.1 | 41 | 25.2 | 47.8 | 0.13, 3 | 14%, 17% |
| old 2 | 1,152 | 2,072 | 590 | 28.19 | 96.8 | 219 | 52.6 | 73.7 | 0.21, 7 | 26%, 34% |
| new 2 | 1,133 | 2,184 | 575 | 20.52 | 36.7 | 53 | 28.5 | 53.5 | 0.15, 4 | 20%, 33% |
| old 3 | 1,155 | 2,043 | 589 | 32.16 | 96.9 | 178 | 52.9 | 74.8 | 0.22, 6 | 29%, 36% |
| new 3 | 1,094 | 2,141 | 575 | 16.13 | 35.9 | 43 | 26.9 | 51.4 | 0.13, 6 | 15%, 24% |
| old, median | 1,152 | 2,072 | | 28.19 | 96.9 | 193 | 52.8 | 73.7 | | |
| new, median | 1,103 | 2,141 | | 16.13 | 35.9 | 43 | 26.9 | 51.4 | | |
| **new over old** | 0.96 | **1.03** | | **0.57** | **0.37** | 0.22 | **0.51** | **0.70** | | |

For CPU, PSS, bytes and packets, the worst new run is better than the best old one. On `everyday` the ranges of the waits overlap, so no gain
is shown there. With jitter, every new p50 is better than every old one, and every new p99 is worse.

## The limits

- **The runs are short.** They measure a router from about 65 to 180 s of age. The old one's optimising compiler is still at work then, and its
  freed memory is still held, so both ratios probably flatter the new one. Nothing here shows memory to be flat over hours, and no tunnel lives out its ten minutes.
- **The networks are small.** The old router's collapse under jitter was [seen in larger simulated ones](../decisions/link-congestion-control.md), and did not occur among 150.
  So these runs neither show nor refute its cure. Churn removes only about one router in such a run.
- **The harness is inside each router**, and counts in its CPU and PSS. Without it, the old router [had 55 MB](../decisions/router-cpu-and-memory.md). PSS is a figure for many routers on one machine.
- **CPU is noisy.** Pair by pair, the ratios are 0.63, 0.74 and 0.57 on `everyday`, and 0.62, 0.73 and 0.50 with jitter. The physical host had other tenants.
  The new router's bytes also vary by 13% from run to run, where the old one's vary by 1%; the cause was not looked for.
- **One seed and three runs.** About a hundred messages decide each p99. The waits leave out the excused, 7 to 9% of the messages, whose number differs a little between runs.
- **Three later changes to the router were not measured:** `b876400`, `0eab22c` and `b4750b2`.
