# 40,000 real routers

**The question**, which one machine cannot answer: do 40,000 real processes, with a table of 2,400 floodfills, behave as the simulator says, at 2 million messages a minute and when a tenth of the machines lose power?

## The rehearsal

Its own question is whether [the commands](../../docs/large-runs.md) still work between machines, and how many routers a core now carries. It takes three machines of 8 cores, with the 156 routers on each that the full run would have.
The prediction is the 58% of [the run of 10,000](real-machines.md), or a little more: a message has become dearer since, and then cheaper.

It ran once, at 7445290d, with 446 routers and 270 s of traffic, for 4.6 core-hours. The commands worked as written. The third machine lost power after 149 s, and came back 30 s later.

| machine | routers | busy while calm | from the power loss to the end |
| --- | --- | --- | --- |
| europe | 212 | 41 to 62% | 97 to 99% |
| north-america | 140 | 31 to 44% | 96 to 99% |
| asia and south | 94 | 21 to 54% | down, then up to 98% |

While calm, each 10 s had a p99 of 1,388 to 1,707 ms, and nothing failed. A router took 40 MB. The histories came to 2.6 MB.

**Then the network collapsed, and stayed so** until 50 s after the traffic had ended. 38% of the whole run's unexcused messages failed. Builds rose from 30 to 1,200 a second, and 10,516 tunnels were given up that had no dead hop.
87 restarts missed their 45 s, and [32 outcomes came after 60 s](../bugs/outcomes-late-on-full-cores.md). Nothing was doubled, reordered or falsely confirmed. The prediction had said nothing of this, though the earlier run of 1,000 had shown it.

**The simulator could not show it,** because each of its routers had a core of its own. With `routers_per_core` it does: at 40 to a core, 100 routers never even form. Two thirds of all packets were then links' probes, which went every 160 ms
however slow the neighbour was. A floodfill's socket held four seconds of them, and a dial lasts 2.3.

Cures were tried on that case, with `everyday`'s traffic, `packet_us` 70, and a fifth of the routers killed. One run each, of 2,507 unexcused messages. That load is about all that those cores can carry even when calm.

| | confirmed |
| --- | --- |
| as it was | 0 |
| probes wait longer while the router's own thread is late | 0. The routers behind NAT are not late, and they send most of the probes |
| a budget for later probes | 0 |
| probes wait for a link's own last round trips | 0 |
| the last two together | 189 |
| all three | 763 |
| **the median lateness of neighbours' answers**, which spaces probes and limits builds. This was kept | 2,051 |
| that, and slower gossip with no audits ("Try slower gossip while neighbours are late") | 2,207 |

At 30 to a core the last two both confirmed everything, with a p99 of 0.94 times the floor. Slower gossip formed the network in 24 s against 31, but a small test of it showed no fewer dials, so it was taken out again.

**For the full run.** On such machines the network's own forwarding takes the same cores, so start the routers under `nice`. A ramp of 75 s filled the first machine's cores.

## The rehearsal again

The question: does [the cure](../decisions/lateness.md), which has been shown only in the simulator, stop the collapse on those machines? One machine cannot hold that network. The prediction is a bad minute, and then recovery.

**It did not.** One run at 18f36fb0, for 4.7 core-hours, with the power lost after 158 s. These machines were slower: their hosts took 16, 8 and 3% of their time. So the two runs do not compare.

| | first run | second |
| --- | --- | --- |
| the two larger machines while calm | 31 to 62% busy | 56 to 92% |
| after the power loss | 96 to 99%, to the end | the same |
| failed messages, all from the power loss on | 38% | 30% |
| builds; live tunnels given up | 161,984; 10,516 | 63,757; 4,926 |
| restarts over 45 s, of 341 | 87 | 91 |
| violations of promise 1. Those that were read were all late outcomes or replies | 32 | 43 |

The first machine was also full for 130 s at the start, and did recover from that. After the power loss, [the network did not](../bugs/collapse-on-full-cores.md).
So 20 routers to a core do not survive the loss of a fifth. Whether they survive a tenth, under `nice`, is the next question, and must be answered before the full run.
