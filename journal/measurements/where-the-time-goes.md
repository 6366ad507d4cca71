# Where the time goes at full size

2027-01-10. One **real** [run](forty-thousand-again.md) of `everyday` at `2f4e8818`, with the seed 7405: 40,000 routers on 256 virtual machines of 8 cores, and 290 s of traffic.
26 machines lost power from 115 to 163 s. The machines' speeds differed by a factor of two, and their shares of routers allowed for that.

The tables are from the `time.md` that `lab merge` writes, and [the lab's guide](../../docs/lab.md#where-the-time-goes) defines them. The figures for single addresses were read from the same history.

**The job was not done: 14% of the unexcused messages failed.** All but 110 of those 1,051,621 were to six busy addresses. While all was calm, messages to addresses that are not hot took 1.2 times the floor at the median and 1.7 times at the p99, and none failed.

## Beside the limit

The scenario sets the pace of the traffic, so its measure is the wait, and the cores that it needs.

| | took | the limit | times | how the limit is counted |
| --- | --- | --- | --- | --- |
| forming, until every address is ready | 326 s | 90 s | 3.6 | The routers' own CPU time until then, over 2,048 cores. That is today's cost of a start, and no physical limit. The ramp of 310 s set the pace |
| calm, all addresses: median | 1,150 ms | 836 | 1.4 | The floor: the delay of 14 random links, and 8 more for a first contact |
| p99 | **never**: 11% failed | 1,555 | | |
| calm, not hot: median | 1,027 ms | 836 | 1.2 | |
| p99 | 2,693 ms | 1,555 | 1.7 | |
| after the loss, not hot: median | 1,192 ms | 836 | 1.4 | |
| p99 | 16,964 ms | 1,555 | 11 | |
| p99, also without the sixth address | 4,620 ms | 1,555 | 3.0 | Its worst ten seconds had 8,155 |
| packets a second, 60 to 110 s | 3.8 million | 0.62 | 6 | 30,000 messages a second, each with 1.8 cells and a receipt over 7 links, and a lookup for one in nine. Tunnels' upkeep is left out |
| routers' cores, then | 857 | 21 | **41** | Those packets at the 34 µs that [a relay takes for a single cell](../../docs/performance.md#a-busy-relay), on another machine with warm caches. In bursts it would be 4 cores |

## When the machines finished

| phase | seconds from | machines | half | 90% | last | the tail |
| --- | --- | --- | --- | --- | --- | --- |
| routers started | the first start | 256 | 309 | 310 | 310 | 0 |
| addresses ready | the first start | 256 | 314 | 316 | 326 | 10 |
| a machine's slowest join | that router's start | 256 | 12.9 | 15.1 | 75.4 | 60 |
| calm: the p99 of a machine's messages\* | each send | 256 | 2.56 | 2.99 | 5.89 | 2.9 |
| the survivors' waits are calm again\* | the first loss | 230 | 90 | 110 | 170 | 60 |
| a returned machine's addresses are all reachable | its loss | 26 | 164 | never | never | |
| its slowest restart | that router's start | 26 | 12.8 | never | never | |

\* To addresses that are not hot. With the hot ones, every machine's p99 is a failure, and none is ever calm again.

The last loss came 48 s after the first. A returned machine was off for 30 s and started its routers over 120, so the benchmark itself took 150 of its 164 s. 22 of them were done by 178 s, and four each had a router that no probe reached.

## What they did until 90% had finished

Percent of the cores' time, from each machine's kernel, every 5 s.

| | forming | calm | the survivors, after the loss | the returned machines, while up |
| --- | --- | --- | --- | --- |
| seconds from the traffic's start | -350 to -34 | 0 to 110 | 115 to 225 | 115 to 350 |
| computing, in programs | 24 | 32 | 40 | 41 |
| sending: system calls and interrupts | 13 | 21 | 25 | 16 |
| waiting for the disk | 0.3 | 0.1 | 0.0 | 0.2 |
| waiting for the host, which withheld the core | 13 | 13 | 11 | 9 |
| idle, waiting for a packet or a timer | 51 | 34 | 24 | 33 |
| *by process:* floodfills | 5 | 7 | 9 | 8 |
| the other routers | 23 | 31 | 37 | 38 |
| the driver | 0.3 | 1.1 | 0.8 | 1.1 |
| the virtual network, the machine's services and the kernel's threads | 10 | 19 | 22 | 12 |
| an ordinary router's mean wait for a core, ms | 0.4 | 0.8 | 1.2 | 1.5 |
| its mean [rest](../decisions/resting-on-full-cores.md) between turns, ms | 2 | 5 | 13 | 6 |
| a machine's packets a second | 3,800 | 11,400 | 17,400 | 5,600 |

The kernel counts states by ticks and processes exactly, so the two halves differ by up to five points. All system time is put under sending, though some of it is for files and memory. No machine was short of memory.

## Single messages

Mean milliseconds, of one pair of destinations in 49. *Typical* is from p45 to p55 of those that were confirmed, and *slowest* their last 1%. The simulated run is `sim scenarios/everyday.json --routers 2000 --duration 100 --seed 8001 --trace`, to all addresses.

| | simulated: typical | slowest | calm, not hot: typical | typical first contact | slowest | after the loss, not hot: slowest | calm, all: slowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| messages | 12,577 | 1,236 | 3,475 | 439 | 378 | 579 | 455 |
| **the wait** | **709** | **1,732** | **1,026** | **1,552** | **3,872** | **17,210** | **42,060** |
| to be accepted | 0 | 134 | 8 | 14 | 513 | 5,439 | 7,981 |
| the lookup | 9 | 598 | 17 | 579 | 438 | 529 | 292 |
| held by the sender or the receiver | 0 | 2 | 9 | 12 | 66 | 1,206 | 4,609 |
| resends, at most | 0 | 16 | 5 | 8 | 874 | 6,242 | 22,347 |
| behind an earlier message | 0 | 2 | 3 | 0 | 166 | 1,487 | 3,868 |
| distance, on its own routes | 688 | 904 | 703 | 683 | 765 | 743 | 784 |
| at the 14 stops | 12 | 76 | 281 | 255 | 1,051 | 1,570 | 2,173 |

So a typical message spends 69% of its wait on distance and 27% at its stops. The routes that are taken are shorter than the floor's random ones.
The time at the stops follows the state of their machines. These are the calm messages to addresses that are not hot, by the mean over each one's route:

| from the freest route to the fullest | wait for a core, ms | rest, ms | withheld | median ms at the stops | p99 of the whole wait |
| --- | --- | --- | --- | --- | --- |
| 0 to 5% | 0.27 | 0.7 | 9% | 69 | 1,826 |
| 5 to 25% | 0.49 | 2.5 | 9% | 124 | 1,908 |
| 25 to 50% | 0.74 | 4.5 | 11% | 211 | 2,038 |
| 50 to 75% | 1.08 | 6.5 | 13% | 314 | 2,535 |
| 75 to 95% | 1.64 | 8.7 | 15% | 451 | 3,137 |
| 95 to 100% | 3.06 | 11.2 | 17% | 696 | 4,548 |

The three rise together, so this cannot tell them apart. Fourteen times a row's wait and rest is only a fifth to a third of its time at the stops. Busy relays may rest and wait far longer than their machines' means, and links' handshakes and resends count here too.
[The rehearsal](large-table-rehearsal.md#the-fourth-rehearsal) had 137 ms in a typical message, and 31 on its freest routes. Why the full run has twice that was not traced.

Of that slowest 1%, 38% were first contacts, which are 13% of all. Half fell between 80 and 100 s, with 23% of the messages. The worst tenth of the machines sent 27%, and regions mattered little.

## Why the last ones were last

**Mostly, their hosts withheld their cores.** While calm that took 11% of the median machine, 29% at the 90th percentile and 54% of the worst. None of the last five in any phase sent over 1.12 times the mean of the packets, except in starting, which the ramp decided.

| phase | the last ones | what they had |
| --- | --- | --- |
| addresses ready | 203, 82, 149, 206 | 39 to 52% withheld, against 9% on the median one. 203 and 149 were also slow, at 67 and 74 |
| the slowest join | 86 | 60 to 80% withheld for most of a minute |
| calm p99 | 115 | half withheld for 15 s |
| | 127, 21 | a hot address each, and 17 and 47% withheld |
| | 210, 206 | 26 and 53% withheld, against 7% |
| calm again | 198, 174, 78, 209 | 22 to 36% withheld, against 2% |
| | 219 | only 7%. Earlier it had held a flooded gateway of a hot address |
| returned | 251, 247, 234, 230 | a fault, and then a router that was never reached. 230 was only 57% busy, so load does not explain it |

**The six addresses** had far more work than any other, on one thread, under `nice`.

| destination | 9000 | 9003 | 9011 | 9015 | 9007 |
| --- | --- | --- | --- | --- | --- |
| failed while calm, of about 150,000 | 45 | 3,019 | 46,774 | 102,669 | 123,620 |
| its machine's time that was withheld, 20 to 60 s | 8% | 28% | 21% | 37% | 49% |
| its router's share of a core, 60 to 90 s | 60% | 68% | 60% | 61% | 18% |
| packets that its machine's sockets dropped, until 110 s | 3,355 | 2,639 | 0 | 71 | 700 |
| datagrams a second that its gateways discarded, 40 to 100 s | 230 | 720 | 2,100 | 8,400 | 6,300 |
| lookups of it a second: 200 at first, and at most while calm | 920 | 870 | 1,400 | 2,000 | 3,800 |

- Each is offered 2,000 messages and 200 first contacts a second. The first failures came at 25 to 32 s, or at 63 s for 9000, whose p99 was 15 s even so.
- The loss was at their gateways, and not at their own sockets. 99.8% of all that relays discarded was discarded by hops of their tunnels. The eight machines whose sockets dropped most each held a gateway of 9007.
- Retries made the load larger: 2,000 messages need only 3,600 cells. The three routers lost a third of their tunnels or more. 9015 did not recover while its host withheld under 20% for a minute and a half.
- The sixth, with 430 messages a second, had no failure for 160 s. At 185 s its host began to withhold half of the machine. 21,676 messages failed, and that ended as the host relented.

## What stands in the way

1. **A busy address that falls behind stays behind.** It accounts for 99.99% of the failures. Its one thread needs 0.6 of a core for 2,000 messages a second, and its senders answer a discard with more load. They must slow down, or be refused, before its gateways overflow.
   The work can also be spread over [slots](../../docs/protocol/slots.md), which `bench` does not run. Withheld time came first in most cases, but 9011 failed with less of that than 9003 outlasted, so it is not the whole cause. [In simulation](../decisions/what-links-can-save.md#a-hot-address-whose-thread-is-starved), ending its tunnels is what makes the trouble last.
2. **A quarter of a typical wait is spent on shared cores.** On the freest routes the p99 is 1.2 times the floor. Twenty routers to a core, on hosts that withhold time, are this test's doing.
3. **CPU is 41 times the limit:** six times the packets, at 220 µs each. Over the whole traffic, links' acknowledgements were 32 of a router's 101 packets a second, messages and receipts 19, keepalives 10 and publications 8.
   A router's thread got a core 64 times a second, for little more than one packet sent each time, so its caches are probably cold. The run's figures include the hot addresses' retries.
4. **Distance is most of a typical wait.** Only shorter or nearer tunnels would cut it, and those cost anonymity.

## What was wrong in the measuring

- The first tables added up the machines' mean waits for a core, and half of their rests, along each route. In the rehearsal that gave 38 ms of 137, and hid that the remainder follows the same machines. The table by routes replaced it.
- They also ranked machines by all their messages. Every machine sends to the hot addresses, so all 256 came out as never finishing. The division into hot and not hot was made after the run, and the sixth address was found by its failures.
- There was one run. A sample costs a machine about 0.1% of its cores, and the histories came to 168 MB.
