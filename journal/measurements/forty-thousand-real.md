# 40,000 real routers

**The question**, which one machine cannot answer: do 40,000 real processes, with a table of 2,400 floodfills, behave as the simulator says, at 2 million messages a minute and when a tenth of the machines lose power?

**The answer:** [nearly so while all was calm, and not after the power loss](#the-run), when their shared cores filled and the network collapsed.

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

## Where the CPU goes in the collapse

The questions, which depend on those machines' kernel and on how they forward packets: what takes the cores once they are full, what holds a router's thread for ten seconds, and does `nice` help?
Two networks of three machines run side by side, one under `nice`, with a trace of slow turns, of safepoints, and of each kind of thread's CPU. The guess is that forwarding takes a third, and that collections make the long stalls.

**Both guesses were wrong.** The kernel there divides CPU by session, so `nice` could do nothing, and the second network ran under `chrt --batch` instead. Both collapsed alike. It cost 6 core-hours.
Routers' own threads had 74% of the cores, collections 7%, the compiler 6% and forwarding 7%. [Half of the routers' time went to lists of relays](../decisions/lists-in-an-outage.md).

The next question is whether the same three machines survive the same loss once that is cured. The prediction is a bad half minute, and then recovery.

**One try was void,** for 3 core-hours. Its machines were far slower: the second handled 10,000 packets a second when full, where its like had handled 26,000, and a quarter of the first's time was stolen during the ramp.
They filled as the routers started, and the network never settled. So machines differ by over a factor of two, and a hosts file can now give each a speed. The next try has a ramp of 150 s, and first times each machine.

**The cure was not enough.** On ordinary machines, for 3.7 core-hours, europe's was 62% busy when calm, with 26 routers to a core. After the loss of a fifth both larger machines were full until the traffic ended, and 40% of unexcused messages failed.
Unlike every earlier run, it recovered 20 s after that. In the first ten seconds 3,382 tunnels were lost and 12,460 builds began, and packets trebled. A machine that is 62% busy cannot carry that.

## The last rehearsal

The question: does the full run's recipe work, and do 20 routers to a core survive the loss of a tenth? Three machines of 8, 8 and 2 cores have 350 routers, with huge pages and under `chrt --batch`. The small one loses power.

**It survived,** at a77a9fe6, for 2.4 core-hours. The machines were 28 to 31% busy when calm, and 92% for twenty seconds after the loss. No message failed, no promise broke, and the slowest restart took 6.7 s.
But the p99 of those seconds was 11 to 21 s: repairs began at 2,500 builds a second, and each then took 5 s.

## The prediction for the full run

It is the simulator's run of 40,000, in which a tenth die within 30 s and each is back 30 s later: no failure, a calm p99 of 1,400 ms, 2,140 in the worst ten seconds, and restarts within 9 s.
Packets rise from 75 a second for each router to 167.

Real waits should be about 5% longer when calm, as at 10,000. The machines should be 50 to 60% busy, since nearly every hop needs a link of its own, and the slowest of them full.
The power goes in four steps within 54 s. That should fill the slower machines for a minute, and give a worst minute's p99 of 3 to 10 s, with no broken promise.

The fewest machines that will do are 256 of 8 cores: the rehearsals show that 20 routers to a core is all that survives. The run has 330 s of traffic, and should take about 20 minutes, or 700 core-hours.

## The first try did not form

At a77a9fe6, on 256 machines, for 296 core-hours. It was stopped before its traffic began: three minutes after the start every machine that was read was 97% busy, and 3% of their destinations were ready.

- All 2,400 floodfills started within about seven seconds, each with a few cards, and so as hundreds of small networks. The logs have tables of 6 to 44 floodfills at 20 s, and of 29 to 1,176 at 29 s. Meanwhile 330 other routers started every second.
- As those networks merged, whole buckets were sent, and every router info in them was checked again, even one that was in the table. That was 41% of 234 stacks of routers' threads.
- Once the cores were full, a floodfill had a twentieth of one, like every other process. It spent over a third of that on answering the dials of routers that were still trying to join.

The simulator's run of 40,000 had shown none of this. Its routers each have a core, and its plan lets the floodfills settle before the others start. The benchmark's ramp did not, and no rehearsal had a table of more than 27.

Now a router info is checked once, the ramp pauses after the floodfills, and on several machines all other routers run under `nice`.

**The next question** needs more than three machines, but not 256: does a table of 2,400 now form, and what does joining it cost? 32 machines have 5,000 routers, of which 2,400 are floodfills. They are eight times as crowded as in the full run.
Only if that forms is the full run tried again.

**It formed,** at b1f305ce, for 27 core-hours. The table grew steadily, and the three machines that were watched were full for 40 s and then fell to 36 to 46%. They were 57 to 87% busy while the other routers joined, and 51 to 66% under traffic, with every destination ready.

So the full run is tried once more, with a ramp of 310 s and 240 s of traffic. The prediction stands.

## The run

At b1f305ce, on 256 machines of 8 cores, by [these commands](../../docs/large-runs.md). Routers had huge pages and ran under `chrt --batch`, and all but the floodfills under `nice`.
26 machines lost power in four steps, from 133 to 170 s, and each was started again 30 s later. That had been meant for 90 to 144 s, but was scheduled late, and so was made steeper.
It cost 629 core-hours, of which about 70 were after the histories were ready to fetch. With the first try and this day's last rehearsals, that is 968.

The simulator ran the same seed with the cure for lists, and lost a tenth from 120 to 150 s:

    ./hollowmere sim scenarios/everyday.json --duration 240 --seed 4901 \
        --set 'events=[{"at_s":120,"kind":"kill","share":0.1,"over_s":30,"back_after_s":30}]'

| | simulated | real |
| --- | --- | --- |
| a destination is ready after its start, s: p99, and the slowest of 150,000 | 10.9, 12.7 | 9.9, 17.4 |
| **the first 120 s**: unexcused failures | 0 | 0 |
| p50, ms | 671 over the whole run | 751 |
| p99 of each ten seconds, ms | 1,391 to 1,560 | 1,529 to 1,899 in nine of twelve; **3,004, 3,143 and 5,546** |
| p99 of all 3.1 million that were confirmed, ms | | **2,133** |
| packets a second for each router, at the end of that | 75 | 82 |
| builds a second, likewise | 3,540 | 3,859 |
| **after the loss**: unexcused failures | 0 | **2,147,811**, which is 36% of the whole run's, and most of those sent from then on |
| p99 of the worst ten seconds, ms | 2,139 | for ever |
| packets a second for each router, at most | 167 | 204 |
| builds a second, at most | 22,646 | 91,788 |
| tunnels given up with no dead hop | 61 | 817,156 |
| promise 1 | kept | **150 late outcomes or replies.** None doubled, falsely confirmed or falsely called undelivered |
| promises 2 and 3 | kept | kept, in 120 million records and 1.2 million lookups |
| promise 4 | the slowest took 9.1 s | **6,225 of 8,225 restarts missed it** |
| promise 5 | kept | **6,349 violations.** The ten that were read were of accepted messages that timed out |

No router crashed. The median one took 47 MB, and the largest 148.

**Each difference.**

- *The median is 12% longer,* where 5% was predicted. Measured from outside, the median machine was 71% busy when calm, and the busiest 88%. From inside the mean was 57%, as predicted. Waiting for a core at each hop is the likely cause, as at 10,000.
- *Two bursts of slow messages,* at 30 and at 70 to 90 s. In each, builds doubled or trebled, and four to six times as many tunnels were lost. The simulator has a sevenfold rise in builds at 40 s, when the first tunnels are renewed, but no slow messages.
  Two machines were over 92% busy in the first burst, and one in the second. Only once more was any. So their relays were probably taken for dead, but that was not traced.
- *The collapse.* The simulator's routers each have a core, and its repairs take 2.2 times the packets and six times the builds for half a minute. Machines that are 71% busy cannot give that. Nearly all were full within 17 s of the first loss, and still were at the end, 50 s after the traffic had stopped.
  It is [the collapse of the rehearsals](../bugs/collapse-on-full-cores.md). The prediction was wrong because the one rehearsal that survived had been only 30% busy: at 350 routers, few hops need a link of their own.
- *[The late outcomes](../bugs/outcomes-late-on-full-cores.md)* came from the event loop, which the simulator does not run.

So the run shows that a network of 40,000 forms, and carries 2 million messages a minute with no failure. It does not show that one survives the loss of a tenth. Only the simulator shows that. A real answer needs about twice the cores.
