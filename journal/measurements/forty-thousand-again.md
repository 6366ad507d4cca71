# 40,000 real routers again

2027-01-10.

**The question,** which no smaller network answers: where does the time go at the brief's full size, and what gives way when a tenth of the machines lose power? [The first run](forty-thousand-real.md#the-run) collapsed, and recorded little of why.

**The gates for this run were not passed.** In [the fourth rehearsal](large-table-rehearsal.md#the-fourth-rehearsal) 248 messages failed and 69 restarts were late, and the busiest machine was at 66% while calm, where 55% is the limit.
It is run all the same, once, because the table of where the time goes must be from the full size, and because that rehearsal no longer collapsed. The fewest machines that will do are 256 of 8 cores, which is also the most that can be had.

It has a ramp of 310 s, 40 s of warm-up and 290 s of traffic, with the new seed 7405. 26 machines lose power in four steps from 105 to 153 s, and each is started again 30 s later. It should cost 600 core-hours, and is stopped early if the network does not form.

**The prediction.** It forms before the traffic. While calm the median machine is 55% busy, nothing fails, the median wait is 800 ms and the p99 2.2 s. The slowest are first contacts, and messages from the machines whose hosts withhold most.
The loss fills the machines for a minute, with a p99 of 7 to 10 s, but does not collapse the network. Under 1,000 messages fail, and under a twentieth of the restarts miss 45 s. So the aim of 5 s is missed.

## The run

At `2f4e8818`, for 583 core-hours. The power went 12 s later than planned, from 115 to 163 s. **The network outlasted the loss of a tenth, but three of its five busiest addresses fell behind while all was calm, and a seventh of all messages failed.**
[Where the time goes](where-the-time-goes.md) has the tables.

| | the first run | this one |
| --- | --- | --- |
| a destination is ready after its start, s: p99, and the slowest of 150,000 | 9.9, 17.4 | 12.6, 75 |
| calm, measured from outside: the median machine, and the busiest | 71%, 88% | 76%, 91% |
| calm: unexcused failures | 0 | **276,127 of 2.5 million** |
| calm: median wait, ms | 751 | 1,150 |
| unexcused failures in all | 2,147,811 | **1,051,621 of 7.3 million** |
| of which to addresses that kept up | | 110, all after the loss. Their worst ten seconds had a p99 of 8.2 s |
| builds a second, at most | 91,788 | 15,134 |
| packets a second for each router, at most | 204 | 127 |
| tunnels given up with no dead hop | 817,156 | 8,303 |
| promise 1 | 150 late outcomes or replies | kept, in 8.8 million messages |
| promises 2 and 3 | kept | kept, in 137 million records and 2.7 million lookups |
| promise 4 | 6,225 of 8,225 restarts missed it | **28 of 14,578 missed it.** The median took 7.1 s, and the p99 32 |
| promise 5 | 6,349 violations | **29** |
| online addresses that were called offline | not judged | 0 of 92,613 denials |

Four of the 28 restarts took 46 to 55 s. The other 24 were ready in time, but [were never probed](../bugs/returning-machines-stay-full.md), since the router that was to probe them had left. No router crashed. The hosts withheld 13% of the mean machine's time while calm, and up to 60% of some.

**The busiest addresses.** Each of the five gets 2,000 messages and 200 first contacts a second, at a router that shares 8 cores with 150 others, under `nice`. The three that failed were on machines whose hosts withheld a quarter to a half when the failures began, 20 s into the traffic.
One of those machines had its cores back 40 s later, and its address still did not recover. So the overload feeds itself. The first run had the same addresses and no such failure, but how much its hosts withheld is not known. A sixth address, with 430 messages a second, failed likewise while its host withheld half. [The bug](../bugs/hot-addresses-fall-behind.md) has what is known.

**The prediction** was right about forming, the collapse and the restarts. It was wrong about the calm, because no rehearsal could show this: a busy address's load grows with the network, and at 5,000 routers it is an eighth.
The next rehearsal must give its busiest addresses the full run's load. `lab busy` had shown 11,000 messages a second at one address, but with cores to spare and no distance.
