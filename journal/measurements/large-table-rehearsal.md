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

**It formed, and failed later,** for 51 core-hours. These machines were 13% slower than the first ones, and their hosts withheld much more: over 30% of their time on nine of them, at some point, and up to 65%. So the two runs compare only roughly.
Three machines with 543 routers lost power at 76, 94 and 112 s, and Asia was cut off from 206 to 266 s.

| | first | second |
| --- | --- | --- |
| a destination is ready after its first start, s: median, p99 | 47, 243 | 11.5, 83 |
| CPU of a router over the whole run, ms a second | 32 | 26 |
| calm, measured from outside: the median machine, and the busiest | never calm | **70%, 81%** |
| calm: median wait; p99 of ten seconds | | 0.9 to 1.2 s; 2.5 to 5.9 s |
| unexcused failures in the first 70 s | 11,000 | about 50 |
| those from the first power loss until 170 s | | about 8, with a p99 of up to 15 s |
| restarts that missed their 45 s | 1,400 of 2,009 | **1,499 of 2,033** |
| failed in all | 65,344 | **72,525**, nearly all from 180 s on |
| late outcomes or replies; violations of promise 5 | 74; 153 | 943; 63 |

Nothing was doubled, reordered or falsely confirmed in the stories that were read, and promises 2 and 3 held.

**The survivors outlast the loss of a tenth. The machines that return do not recover.** They were 98% busy from 20 s after their return to the end, three minutes later, with a seventh to a half of their addresses ready.
One of the five busiest addresses was on such a machine, and had the most failures. Another stopped answering late in the run, perhaps on the machine whose host withheld half of its time. That was not traced.

A returning machine starts about 180 routers in 120 s, the floodfills first. By arithmetic from its CPU times:

| | CPU-seconds |
| --- | --- |
| a start and a join, of which the table's checks are about 0.8 | 2.8 for each router |
| answering the pings of all other floodfills | about 2 for each floodfill |
| all of that, for 87 floodfills and 94 others | about 680 |
| what the machine has in 120 s, after forwarding and its host's share | about 620 |

That leaves nothing for the routers' ordinary work. The floodfills then take over half of the machine, and the others, which run under `nice`, get a fifth.
After the partition, the stacks of Asia's busy floodfills were 30% hashes for short ids and 28% handshakes. Three of its five machines were full for 20 s, where it had been 50.

**The prediction** was right about forming and the survivors, and wrong about the restarts.

## The third rehearsal

At `b4609645`, which has [fewer wake-ups](../decisions/fewer-wake-ups.md), with the same seed, commands and faults. Calm and returning machines are profiled with `perf`, and by their routers' stacks.

**The question:** why does a returning machine stay full after its routers have started? The second rehearsal gave only arithmetic, and no smaller network has the table that fills it.
**The prediction:** calm machines are 62% busy. Returning ones stay full again. Once their routers have started, handshakes and repeated checks of the table take over half of their time.

**It failed as the second had,** for 53 core-hours. The machines lost power at 78, 96 and 114 s, and Asia was cut off from 208 to 268 s.

| | second | third |
| --- | --- | --- |
| calm, measured from outside: the median machine, and the busiest | 70%, 81% | 61%, 73% |
| calm: median wait; p99 of ten seconds | 0.9 to 1.2 s; 2.5 to 5.9 s | 0.9 to 1.2 s; 1.9 to 3.1 s |
| unexcused failures before 180 s | about 58 | 0, with a p99 of up to 8.8 s |
| restarts that missed their 45 s | 1,499 of 2,033 | **1,155 of 1,794** |
| failed in all | 72,525 | **39,833** |
| late outcomes or replies; violations of promise 5 | 943; 63 | 13; 10 |

The hosts withheld 15 to 20% of the mean calm machine, and up to 53% of one. The returning machines were full until the traffic ended, and had every address ready 20 s later.

| one sample of a returning machine | 40 s after its return | 130 s | 180 s |
| --- | --- | --- | --- |
| running stacks, without those that rest | 93 | 144 | 122 |
| of which check router infos | 20 | **62** | 10 |
| of which merge lists of relays | few | 9 | **30** |
| of which answer handshakes | 9 | few | few |
| the compiler, as a share of the machine | 14% | 12% | 12% |
| libsodium, likewise | 23% | 27% | 14% |

**The prediction** was right about the calm, and wrong about handshakes, which were a tenth at most. Checks of the table come first, and then the lists of relays, which nobody had suspected.
While one of the five busiest addresses was down, requests to floodfills rose from 1,400 to 6,900 a second, although lookups did not rise.

## The fourth rehearsal

At `f5adcab2`, with the same seed, commands and faults. A restart now checks no router info again, lists of relays are merged in batches, a floodfill that returns is not pinged by all others, and routers rest only while their cores have little idle time.

**The question:** do returning machines now recover, and does the benchmark's record of where the time goes work between machines?
**The prediction:** the calm median wait is under 850 ms. Returning machines are full while they start their routers, and not afterwards. A tenth of the restarts miss 45 s, most of them in the partition, and under 5,000 messages fail.

**It nearly held,** for 52 core-hours.

| | third | fourth |
| --- | --- | --- |
| calm, measured from outside: the median machine, and the busiest | 61%, 73% | 57%, **66%** |
| calm: median wait; p99 of ten seconds | 0.9 to 1.2 s; 1.9 to 3.1 s | 0.8 to 1.1 s; 2.1 to 2.7 s |
| the power loss: unexcused failures before 180 s; the worst p99 | 0; 8.8 s | 0; 6.9 s |
| a restart, s: median, p90 | 78, 124 | 12, 38 |
| restarts that missed their 45 s | 1,155 of 1,794 | **69 of 1,842** |
| failed in all | 39,833 | **248**, all from the partition on |
| late outcomes or replies; violations of promise 5 | 13; 10 | 0; 0 |
| an online address was called offline | not judged | **1** of 18,643 |

The partition gave the other regions a p99 of 18 to 28 s for half a minute, with 14,855 builds a second at the peak, and its end gave 19 to 22 s.
One machine's host withheld 62% of its time, and that machine sent 45% of the slowest hundredth while all was calm.

**The prediction** was right about the returning machines, and wrong about the calm wait, which was 908 ms. The changes were not tried one by one here: their own entries have each one's gain.

## What this says of the full run

**Its gates are not passed.** No rehearsal held, and the busiest machine was at 66% while calm, where 55% is the limit. [It was run all the same](forty-thousand-again.md), to show where the time goes.

Forwarding takes about 15% of a machine, and follows the packets. The floodfills here are also nearly all of the relays, so the full run's mean should be much the same.
