# 5,000 real routers with the full run's table

2027-01-10.

**The question.** With a table of 2,400 floodfills nearly every hop needs a link of its own, and one machine cannot hold such a table. [The run of 40,000](forty-thousand-real.md#the-run) collapsed on that account.
Does [the cure](../decisions/resting-on-full-cores.md), which has been shown only with 60 floodfills and in the simulator, hold there when a tenth lose power, and when a region is cut off for a minute? And how busy is the busiest machine while all is calm?

**The smallest cluster that answers it** has 32 machines of 8 cores. They run 5,000 routers, of which 2,400 are floodfills: 19.5 to a core, as in the full run. Floodfills are eight times as dense as there, so their gossip weighs eight times as much on each machine.

## The first rehearsal

At `fe39cb7e`, before any work on CPU, so that a failure is found while there is time to mend it.

**The prediction.** Measured from outside, the median machine is 65 to 75% busy when calm, and the busiest over 80%, so the 55% that the full run needs is missed. The power loss fills the machines for a minute. No message between live ends fails, the worst ten seconds have a p99 of 5 to 12 s, and
restarts take up to 25 s. The partition cuts off 15% at once, and costs more: a p99 of 10 to 20 s, and perhaps a few failures. The network is calm again within a minute of each.
