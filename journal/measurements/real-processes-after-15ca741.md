# Real processes after `15ca741`

*2027-01-05. Old is `15ca741` and new is `d85d4f3`. All figures are real.*

**The question.** What did the work between these commits change on real processes, in an outage and on an ordinary day?

**The answer.** `outage` is much better: its p99 fell from 13.1 s to 3.1 s, and its failures from about 118 to none. **`everyday` is worse.**
In two runs its p99 rose by 9%, to just over the floor's. **In the third, 572 of 13,896 messages failed (4.1%), with no event in the scenario,
and the cause is not known.** The old router failed none there. No promise was broken in any run.

## The method

One virtual machine with 32 cores (AMD EPYC) that ran nothing else. Old and new ran alternately, old first, three times each, with a new seed.
Each checkout was built first with `./hollowmere router --help && ./hollowmere lab --help`. Each run took 5.5 minutes, and was these two commands at once:

```
./hollowmere bench scenarios/outage.json --seed 8801 --ramp 25 --set warmup_s=65 --duration 170 --routers 200 \
    --set events.0.at_s=15 --set events.0.back_after_s=45 --set events.1.at_s=85 --set events.1.for_s=60 --out out/a
./hollowmere bench scenarios/everyday.json --seed 8801 --ramp 25 --set warmup_s=65 --duration 170 --routers 120 --out out/b
```

## Every run

Waits are in ms, and the floor's p99 is 1,555 in both scenarios. A failed message waits for ever, so a p99 is infinite when over 1% fail.
"Failed" and the waits leave out the [excused](../../scenarios/FORMAT.md). Packets are for each router and second, bytes are wire bytes for each
confirmed byte, CPU is in ms for each router and second, and PSS is the median router's, in MB.

`outage`, 200 routers, 71,481 messages in each run. Restart is the longest of 145, in seconds.

| run | excused | failed | p50 | p99 | over floor | first contact, p99 | worst minute | restart | packets | bytes | CPU | PSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 8,062 | 116 | 853 | 11,558 | 7.43 | 13,498 | 17,080 | 8.0 | 192.3 | 31.6 | 50.8 | 38.1 |
| new 1 | 8,060 | 0 | 845 | 3,073 | 1.98 | 4,296 | 4,559 | 6.5 | 166.1 | 27.3 | 40.4 | 39.3 |
| old 2 | 8,061 | 118 | 845 | 13,082 | 8.41 | 18,210 | 19,121 | 6.7 | 194.1 | 32.0 | 55.1 | 38.0 |
| new 2 | 8,059 | 0 | 828 | 3,425 | 2.20 | 4,801 | 4,785 | 7.9 | 175.6 | 28.8 | 48.3 | 39.7 |
| old 3 | 8,060 | 124 | 867 | 13,945 | 8.97 | 17,320 | 21,037 | 7.5 | 189.6 | 31.2 | 51.4 | 38.1 |
| new 3 | 8,061 | 0 | 799 | 2,746 | 1.77 | 4,023 | 3,881 | 7.1 | 164.5 | 27.1 | 41.4 | 39.2 |
| old, median | | 118 | 853 | 13,082 | 8.41 | 17,320 | 19,121 | 7.5 | 192.3 | 31.6 | 51.4 | 38.1 |
| new, median | | 0 | 828 | 3,073 | 1.98 | 4,296 | 4,559 | 7.1 | 166.1 | 27.3 | 41.4 | 39.3 |
| **new over old** | | | 0.97 | **0.23** | | **0.25** | **0.24** | 0.95 | **0.86** | **0.87** | **0.81** | **1.03** |

The p99 ranges from 11,558 to 13,945 before, and from 2,746 to 3,425 after. Of the old router's 358 failures, 348 were `no_capacity` and 10 `timeout`.

`everyday`, 120 routers, 14,682 messages in each run. No router restarts.

| run | excused | failed | p50 | p99 | over floor | first contact, p99 | worst minute | packets | bytes | CPU | PSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 787 | 0 | 652 | 1,435 | 0.92 | 1,678 | 1,583 | 51.2 | 23.5 | 15.9 | 35.9 |
| new 1 | 787 | 0 | 773 | 1,564 | 1.01 | 1,835 | 1,581 | 50.7 | 22.7 | 14.6 | 37.6 |
| old 2 | 785 | 0 | 691 | 1,442 | 0.93 | 1,803 | 1,528 | 51.2 | 23.4 | 17.3 | 35.7 |
| new 2 | 786 | 0 | 761 | 1,575 | 1.01 | 1,788 | 1,653 | 53.5 | 23.9 | 17.6 | 37.7 |
| old 3 | 784 | 0 | 654 | 1,438 | 0.92 | 1,728 | 1,487 | 52.0 | 23.8 | 17.2 | 35.6 |
| new 3 | 786 | **572** | 727 | **infinite** | infinite | infinite | infinite | 53.6 | 25.4 | 15.8 | 37.6 |
| old, median | | 0 | 654 | 1,438 | 0.92 | 1,728 | 1,528 | 51.2 | 23.5 | 17.2 | 35.7 |
| new, median | | 0 | 761 | 1,575 | 1.01 | 1,835 | 1,653 | 53.5 | 23.9 | 15.8 | 37.6 |
| **new over old** | | | **1.16** | **1.10** | | 1.06 | 1.08 | 1.05 | 1.02 | 0.92 | **1.05** |

The p99 ranges from 1,435 to 1,442 before, and from 1,564 to infinity after. A ratio is bold where the two ranges lie apart; the others show no change.

## The run that failed

In new 3 of `everyday`, 151 messages failed with `timeout` and 421 with `stream_closed`. The checker found every failure explicit and in time.
No router crashed, and the driver was at most 6 ms late. The `outage` beside it had the best p99 of the six, so a stalled machine is unlikely.
The checker examined 3,166 lookups, against about 1,730 in the other five runs.

Only the reports' summaries were kept, so the failure was not traced. One guess is that a single popular destination was unreachable for a while:
five of them receive 30% of the traffic, or 6% each. The [audit](../reviews/audit-runs.md#earlier-on-the-same-day) has also seen streams stay stuck in small networks, and
nothing shows whether the cause is the same. **This is an open bug.** The next step is to repeat the second command until it fails, and keep the history.

## The limits

- **One seed and three runs.** One failing run in three says little about how often it happens, or that the old router is free of it.
  The cause of the longer waits on `everyday` was not looked for, and another seed may draw a network where they differ.
- **The networks are small and the runs short.** No tunnel lives out its ten minutes, and the events of `outage` are closer together than in the scenario.
  Nothing here shows how 40,000 routers behave.
- **The machine was 96 to 99% busy at its peak** in every run, and about 35% on average. When the peak came was not recorded. The driver was never over 25 ms late.
  The physical host had other tenants, so CPU is noisy.
- **Each side ran its own commit's harness**, which is inside each router and counts in its CPU and PSS.
- **Later changes to the router were not measured**, among them `5842587`, `0198599` and `69d09e5`. The last two concern datagrams sent without a 0-RTT key.

## A likely cause, found later

Thirty more real runs (15 each of `7d5b5f7` and `9043b6b`, with 45 s of traffic) failed nothing. But the benchmark starts its routers over 25 s, and the simulator over 2 s. With 25 s in the simulator too, seed 9371 had a destination
that nobody could reach for the whole run. Its router had started early, and still counted about half of the 68 relays two minutes later. So it drew gateways that the others took for guards, and they ignored its leases.

A router fetched all lists again when its *count* of relays rose by a tenth. But in a small network a relay counts only once all of its registrars' lists name it, so one new list could not raise the count, and nothing was fetched.
It now compares the subnets that the lists *name*. `RelaySampleTest` fails without that: some early routers still knew 27 of 65 relays after 45 s.

The busy destinations of this plan are on the routers that start first, and the symptoms agree: timeouts, and many more lookups. **That it was the cause of the real run is an inference**, since that history is gone.

## Six more runs of `everyday`

The same command was run once on each of six virtual machines of 8 cores, on the router of `69d09e57`, to catch the failures again with their history. **No message failed**, so the cause is still unknown.
The p99s were 1,405, 1,466, 1,494, 1,512, 1,562 and 1,598 ms. So among 120 routers one plan's p99 varies by more than the 9% above, and the old router was not run beside these. Twelve simulated runs
of this plan, with slightly different rates of loss, failed nothing either; their p99s were 1,325 to 1,406, and four of `15ca741` had 1,281 to 1,366.
