# 5,000 real routers with the full run's table

2027-01-10.

**The question.** With a table of 2,400 floodfills nearly every hop needs a link of its own, and one machine cannot hold such a table. [The run of 40,000](forty-thousand-real.md#the-run) collapsed on that account.
Does [the cure](../decisions/resting-on-full-cores.md), which has been shown only with 60 floodfills and in the simulator, hold there when a tenth lose power, and when a region is cut off for a minute? And how busy is the busiest machine while all is calm?

**The smallest cluster that answers it** has 32 machines of 8 cores. They run 5,000 routers, of which 2,400 are floodfills: 19.5 to a core, as in the full run. Floodfills are eight times as dense as there, so their gossip weighs eight times as much on each machine.

## The first rehearsal

At `fe39cb7e`, before any work on CPU, so that a failure is found while there is time to mend it.

**The prediction.** Measured from outside, the median machine is 65 to 75% busy when calm, and the busiest over 80%, so the 55% that the full run needs is missed. The power loss fills the machines for a minute. No message between live ends fails, the worst ten seconds have a p99 of 5 to 12 s, and
restarts take up to 25 s. The partition cuts off 15% at once, and costs more: a p99 of 10 to 20 s, and perhaps a few failures. The network is calm again within a minute of each.

**It failed,** for 53 core-hours. The seed was 7401, with a ramp of 160 s, 50 s of warm-up and 320 s of traffic. Three machines with 541 routers lost power at 65, 83 and 101 s, and each was started again 30 s later. Asia was cut off from 195 to 255 s.
Machines' speeds differed by a factor of 1.6, and their shares of routers allowed for most of that.

| | |
| --- | --- |
| forming | Every machine was full for two minutes. A quarter still were 40 s into the traffic, with half of their addresses not ready. So the network was never calm |
| the other machines, under traffic | 70 to 90% busy from inside. The cluster's own forwarding was 19 of those points |
| failed, of 872,000 unexcused | **65,344**: mostly before the network had formed, and after the partition |
| the loss of a tenth | The survivors stayed at 70 to 85%, and the share of failures went on falling. **Nothing collapsed** |
| the machines that came back | Full for over two minutes. 1,400 of 2,009 restarts missed their 45 s |
| the partition | Asia's machines were full for 50 s after it healed, so their messages failed after the excuse had ended |
| promises | 74 late outcomes or replies, and 153 violations of promise 5. Those that were read were from before the network had formed, or of routers that had not joined |

**The prediction was wrong** because it thought of tunnels, and the cost was the table.

- Of the stacks of busy floodfills, 55% were checking router infos, and so were half of those of other routers that were joining. By their CPU times, each floodfill checked the whole table about seven times.
  [The cure for that](forty-thousand-real.md#the-first-try-did-not-form) had been in the run of 40,000, and was [left out of the tree](../decisions/sorting-a-refused-change.md) afterwards. It is back, and remembers for five minutes, where it had for 15 s: a starved router took minutes to join.
- Each floodfill pings every floodfill that comes or goes. So one that returns answers 2,000 handshakes, and after a partition each makes as many too. That is about 4 s of CPU, which is nothing on a machine of its own, and fills a machine that has 75 floodfills. The full run has 9 on each.
  Pinging only a sample would let a liar put invented floodfills into honest ones' tables, so it was not built.
- A check of a router info took nearly three times as long for its key's subgroup as for its signature. The simulator charges about the same for each.
- On machines that were 75% busy, routers rested half of the time, and a floodfill resent 6 packets a second and probed with 10.

## The second rehearsal

At `b4b9e8d4`, with the same seed, commands and faults. Each router info is now checked once, a start is cheaper, and a router's turns cost 13% less.

**The question:** does the network now form in time, and do returning routers join within 45 s? **The prediction:** it forms before the traffic, and is 60 to 75% busy when calm. Nothing fails in the power loss, and most restarts take under 45 s.
After the partition, Asia's floodfills still fill their machines for half a minute with pings, and some messages fail.
