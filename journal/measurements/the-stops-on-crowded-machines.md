# The stops on crowded machines, and storms among 1,000 and 1,300 routers

2027-01-10. All **real**. It asks where [the 281 ms at a message's stops](where-the-time-goes.md#single-messages) went, and measures [the new rests](../decisions/who-rests.md), which were [taken out again](#the-two-rules-alone).

A *storm* is `chrt --batch 0 ./hollowmere bench scenarios/everyday.json --routers N --ramp N/8 --duration 200 --set warmup_s=50`, with
`--set 'events=[{"at_s":60,"kind":"kill","share":0.1,"over_s":30,"back_after_s":30}]'`, on 32 quiet virtual cores of an AMD EPYC.

## Where the waits were

`7126461e` is `d85ab1c3` with a stamp in each packet of 300 bytes or more. These two storms were traced, and ran for 170 s. No message failed.

| | 1,000, seed 11011: calm | the deaths | the returns | 1,300, seed 11012: calm | the deaths | the returns |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 30 to 50 | 60 to 70 | 110 to 120 | 30 to 50 | 70 to 80 | 120 to 130 |
| median wait, ms | 730 | 849 | 924 | 730 | 1,397 | 4,867 |
| p99 | 1,500 | 2,261 | 1,809 | 1,490 | 7,422 | 17,781 |
| a router's mean rest, ms | 0 | 4.8 | 8.0 | 0 | 20 | 50 |
| the rest of the router that a packet comes to | 0 | 8.1 | 12.3 | 0 | 33 | 88 |
| a packet's wait in that router's socket | 0.5 | 4.8 | 7.3 | 0.4 | 19 | 95 |
| and for the timer with which the benchmark sends it | 0.5 | 4.6 | 6.6 | 0.4 | 19 | 66 |

**Until the cores are overfull, the time at the stops is nearly all rests.** Two things hid that.

- **A machine's mean rest is not what packets meet.** Nearly half of the routers had too few packets to rest, and packets go to the others. They meet 1.5 to 1.8 times the mean.
- **On one machine, a packet meets a rest twice.** The benchmark holds it for its distance with a timer of the sender's loop, which waits for the rest too. So a stop costs a whole rest, where it would cost half on a real network.
  That doubles the cost of rests in these storms. It was left as it is, so that all releases are measured alike.

With 1,000 routers, fourteen stops of 7 ms give the 94 ms that a typical message spent there after the first death.

**That explains less of the 281 ms.** In the run of 40,000 the network between the machines added the distance, so rests counted once. A mean rest of 5 ms is then about 60 ms of a message, and waits for a core are 11.
The other 200 were not reproduced on one machine. They may be the hosts' withheld time, and the virtual network's own programs, which took a fifth of the cores. Neither was timed for single packets.
[A later rehearsal](rehearsal-with-hot-addresses.md) with the new rests had 73 ms at the stops, but on emptier machines.

**The slowest messages.** With 1,000 routers, 285 of the 343 that took over 2 s during the deaths had met a dead tunnel, lease or floodfill. Those take two tries or more, and the rests added to each.
With 1,300, the slowest 1% spent 11.8 s at their stops, and under 1% of those over 2 s during the returns had met anything dead. The cores were 97% busy, and a tenth of the packets waited over 200 ms.

## Old and new, in turn

One pair of storms for each size, where three were wanted. `aa91408b` has the new rests, and other changes too.

| | 1,000, seed 11401: `b664abbb` | `aa91408b` | 1,300, seed 11402: `b664abbb` | `aa91408b` |
| --- | --- | --- | --- | --- |
| p99 of the deaths' three ten seconds, s | 2.24, 2.44, 2.13 | 1.88, **2.52**, 1.77 | 2.07, 2.93, 2.58 | 14.6, 20.2, 21.3 |
| of the returns' | 1.68, 1.69, 1.66 | 1.58, 1.59, 1.56 | 2.13, 2.09, 2.37 | 21.8, **44.1**, 38.5 |
| failed; violations | 0; 0 | 0; 0 | 0; 0 | **94; 2** |
| slowest restart, s | 8.7 | 9.7 | 9.6 | **59.9** |
| CPU that the host withheld, s | 245 | 10 | 119 | **1,832** |

**Neither goal is shown to be met:** 2.0 s with 1,000, and no failure and 5 s with 1,300.

- With 1,000, five of those six intervals are shorter, and the worst is not. The host withheld more from the old code, so even that may be no gain.
  What stands in the way is the repair after a dead tunnel: with cores to spare, 200 simulated routers have 1.7 to 2.4 s in their worst ten seconds.
- With 1,300, the new code's run was already in trouble 20 s before the first death, and its host withheld a ninth of all time. So it cannot tell a fault of the new rests from the host's doing, and it does not clear them.
  That size is at the edge of this machine: the traced run above had the old rests and 17.8 s, and this one of `b664abbb` had 2.9. The restarts' 130 new JVMs need about 390 s of CPU within 30 s, on cores that are already over 80% busy.

`aa91408b` then ran the seed 11402 again, alone on another such machine, whose host withheld 223 s. No message failed and no promise broke. The worst ten seconds had 4.8 s, and the slowest restart took 22.6 s, where the aim is 20.
That machine was 76 to 84% busy before the deaths, against 61 to 71 for `b664abbb`. **Both runs of the new code are worse than the one of the old**, and whether the code or the machines made that difference is not known.

Two more pairs followed, each on a machine whose host withheld much, and unevenly.

| 1,300 routers: worst p99; failed; CPU withheld | `b664abbb` | with the new rests |
| --- | --- | --- |
| seed 11501 | 39 s; 48; 1,749 s | 30 s; 26; 1,446 s |
| seed 11502 | 2.8 s; 0; 377 s | **19 s**; 0; 810 s |

So with either rule, this storm fails messages once the host withholds about a tenth of the time. The new code's cores were fuller before the deaths, at 88% against 70 to 85%.

Four storms among 235 routers on eight cores of a busy machine changed the rule in turn (`35db3776`). Their worst ten seconds were 3.2 and 2.6 s with the new rests, and 2.3 and 3.4 with the old, which shows no difference.

## The two rules alone

`bcc6e46f` has the new rests. `ec2ff58a` is the same with `b664abbb`'s rule. They ran in turn on one machine, the new first, with 1,300 routers and the new seeds 12101 to 12103, which is the order in each cell.
The storm was 40 s shorter: `--duration 160`, and the deaths from 40 s. Each run sent about 145,000 messages. **None failed, and no promise broke.**

| | the new rule | the released rule |
| --- | --- | --- |
| p99 of the worst ten seconds, s | **5.05; 6.39**; 3.06 | 3.87; 3.37; **4.38** |
| of the worst during the returns | 3.61; 4.47; 2.86 | 3.87; 3.22; 3.71 |
| of the whole run | 3.19; 3.54; 2.50 | 3.12; 2.73; 3.08 |
| its median, ms | 975; 992; 878 | 981; 972; 1,017 |
| restarts, s: the median | 10.4; 11.7; 8.3 | 12.0; 10.4; 10.8 |
| the slowest | 14.9; 18.2; 15.0 | **20.9**; 15.8; 17.8 |
| busy cores, about 20 s before the deaths, % | 77; 74; 72 | 69; 72; 73 |
| in the fullest 15 s | 97; 96; 96 | 98; 97; 98 |
| CPU that the host withheld, s | 56; 134; 6 | 21; 9; 9 |

**These runs do not tell the rules apart.** The new one lost two pairs, and the host withheld more from it in both. It won the third, in which neither was short, by a third.
Withheld time is no full excuse. In the first pair it was under 1% during the deaths, and in the second it was 8% just before them and 2 to 4% as they began. The released rule met no such host here.

The 19 and 44 s above did not recur with either rule on this quiet machine. With the released rule, all three runs meet the goal of no failure and 5 s.
`b664abbb` itself was not among them, and its two sound runs above had 2.8 and 2.9 s, on other machines. So a smaller regression from some other change is not excluded.
