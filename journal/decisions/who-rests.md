# Who rests, and for how long

2027-01-10. It continues [resting on full cores](resting-on-full-cores.md) and [what links can save](what-links-can-save.md#two-hard-cases-that-remain).
Figures are simulated with stand-in cryptography, one run each, unless marked real. [The storms](../measurements/the-stops-on-crowded-machines.md) has the real ones.

**This rule is not in the tree.** It is in `bcc6e46f`, and [was taken out](#why-it-was-taken-out) by `ec2ff58a`.

## The problem

On crowded machines most of a message's time at its stops was rests. They went wrong in three ways.

- **Too much, while there was room.** The rest held machines at 80% busy. A rest of 10 ms delays each packet by 5, where a wait for a core costs under one.
- **By the wrong routers, once there was none.** Those with under 40 packets a second never rested, nor did those that the scheduler favours. The first are nearly half of all, and only the two ends of a route.
  Their wake-ups took the time of the busiest relays, which fell seconds behind.
- **For nothing, beside a compiler.** A thread that runs for 0.1 ms waits many times as long behind one busy thread on each core.

## The design

1. The rest is no longer than leaves 8% of the cores idle. That replaces the halving at a quarter.
2. Full cores are judged by the machine's run queue, and not by the thread's own wait. On 235 real routers that were all alike, the two agreed within a third in each of 36 samples.
   A router that is confined to some cores still needs its own wait, since Linux gives only the whole machine's queue.
3. The rest goes by the inverse square root of a router's packets. With *n* packets a second and a rest *r*, a router wakes 1/*r* times, and delays its packets by *nr*/2 in all. That rule gives the least delay for a given number of wake-ups.
4. Timeouts allow for the longest such rest.

## Each change by itself

"M" stands for 1,300 real routers on 32 cores: `starved/one-machine --routers 250 --duration 130 --set network.routers_per_core=34 --set traffic.hot_destinations=1 --set events.0.at_s=45 --set network.start_cpu_s=2`.
Its two peaks are about those of the real run. "L" is `starved/large-run --routers 400 --duration 130 --set floodfill_share=0.4 --set events.0.at_s=45 --seed 9302`, whose floodfills are favoured.
The switches are in `35db3776`, and for the rows from `7fe990d3` on in `9a906f0d`. No message failed, except where a row says so.

| p99, s: the worst ten seconds; the whole run | M, seed 11201 | M, 11202 | L |
| --- | --- | --- | --- |
| as it was, `d85ab1c3` | 18.1; 10.5 | 15.0; 10.0 | 15.5; 9.7 |
| favoured routers rest as the others do | | | 2.5; 1.9 |
| routers rest from 10 packets a second | 8.7; 5.9 | 8.5; 5.7 | 4.9; 2.9 |
| that, and favoured ones follow the run queue | | | 3.6; 2.4 |
| from 10 packets, with the square root and timeouts for the longest rest | 5.9; 4.7 | 8.3; 4.2 | |
| the same, but at most 120 ms | | 9.3; 5.9 | |
| rules 2 and 3, `7fe990d3` | 8.1; 5.3 | 6.9; 5.0 | 2.7; 2.0 |
| **and rule 4, as built** | 11.7; 6.9 | 4.6; 4.0 | |

A run's worst ten seconds move by a factor of two with any change, so only the large steps are sure. Rule 4 was taken because it shortened the deaths' peak on both seeds, from 5.0 to 3.3 s and from 6.1 to 4.3. The returns' peak was worse on one.
The simulator's cores are never both contended and idle, so it says nothing of rule 1.

**The costs.** A router with 10 to 40 packets a second now rests, for up to 200 ms, and its applications wait for that too. It takes over 3.5 threads that are ready to run for each core.
A favoured relay now rests beside such a crowd of other programs, to no purpose.

## What failed

| on M, seed 11201 | worst ten seconds; the whole run | |
| --- | --- | --- |
| no rest longer than 8 packets take to come, and not 32 | 25.9; 16.6 | I expected that the busiest routers should hardly rest. But they are the ones that an equal share starves |
| from 10 packets, and never doing less on overfull cores | 28.3; 21.7 | The deaths' peak was lower, at 4.1, and the returns collapsed |
| links' windows ignore delay | 12.9; 9.4 | I suspected that links took rests for queues. This is within chance |
| no grants at a busy address | unchanged | They never began |

With rule 1 and the old rests, one **real** storm among 210 routers had a p99 of 21 s. That trial counted other programs' time at a low priority as idle, although they were taking it from the routers.
So too little rest costs far more than too much. The rest still rises as fast as before once the cores have under 2% left.

## Why it was taken out

Its gains above are all simulated, and the simulator says nothing of rule 1. In real storms among 1,300 routers it looked worse than the release, though the hosts' withheld time confounded each pair.
[Three pairs that differed only in the rule](../measurements/the-stops-on-crowded-machines.md#the-two-rules-alone) then had 5.05, 6.39 and 3.06 s in their worst ten seconds with it, and 3.87, 3.37 and 4.38 without.

| option | |
| --- | --- |
| keep it | It won the one pair on an undisturbed host, and [the second rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-second) had it. But its real gain is not shown, and it had the two worst runs |
| keep it, with more than 8% idle | Its two bad peaks came in the first 20 s of the deaths, so a larger reserve may help. That would be a third rule with no real run |
| **[the released rule](resting-on-full-cores.md)** | It has been through a run of 40,000, and its three runs were all under 5 s |

**The cost** is that the three faults at the top are back. The worst in simulation is that favoured routers never rest: L had 15.5 s, against 2.7. That case was not run on real processes with either rule.
The 8 ms turns of [a router that serves a crowd](the-busy-thread.md) are another mechanism, and stay.

The wrong guess was that the new rule had caused the storms of 19 and 44 s. On a quiet host it came nowhere near those, and the release had 39 s on a bad one.

## Builds through dead hops

The idea was that a build which is twice as old as the router's successful ones, and at least a second old, stops counting against the limits on builds at once. It is `overdue` in `ee14f898` and `9a906f0d`. **It is not in the tree.**

| p99 of the worst ten seconds, s | without | with |
| --- | --- | --- |
| L, with the old rests | 15.5 | 34.9, and 23 messages failed |
| L, at `7fe990d3` | 2.7 | 2.8 |
| M, 11201 | 8.1 | 13.2 |
| M, 11202 | 6.9 | 4.9 |

On full cores it did harm in two runs of four, and helped in one. Where the cores have room, it helps. These are
`everyday --routers 300 --duration 70 --set floodfill_share=0.48 --set warmup_s=60`, with 3% of the routers 1.5 s late from 20 s, and Asia cut off from 40 to 70 s.

| seeds 9501 to 9503, about 6,000 messages each during the cut | without | with |
| --- | --- | --- |
| those over 3 s, with neither end late | 117; 144; 85 | 67; 137; 69 |
| over 6 s | 18; 37; 8 | 7; 10; 7 |
| failed, late ends included | 0; 29; 26 | 7; 15; 32 |

So the next thing to try is the same rule only for an owner that is not short of CPU. That was not built.

## Fifteen tunnels, again

Each pool keeps one tunnel each way, with no choice by latency: `fifteen` in `9a906f0d`. This is `everyday --routers 200 --duration 110 --set warmup_s=50`, with a tenth dying from 80 to 110 s, on seeds 11101 to 11103. No message failed.

| | 25 to 28 tunnels | 15 |
| --- | --- | --- |
| calm p99, ms | 1,327; 1,220; 1,397 | 1,748; 1,426; 1,677 |
| p99 during the deaths | 1,885; 1,662; 1,952 | **6,237; 6,411; 6,588** |
| packets | | 14 to 18% fewer |

The limit was 10%, so [it was not taken](../bugs/twice-the-tunnels.md). Rests do not change what a spare is for.
