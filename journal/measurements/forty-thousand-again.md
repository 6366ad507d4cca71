# 40,000 real routers again

2027-01-10.

**The question,** which no smaller network answers: where does the time go at the brief's full size, and what gives way when a tenth of the machines lose power? [The first run](forty-thousand-real.md#the-run) collapsed, and recorded little of why.

**The gates for this run were not passed.** In [the fourth rehearsal](large-table-rehearsal.md#the-fourth-rehearsal) 248 messages failed and 69 restarts were late, and the busiest machine was at 66% while calm, where 55% is the limit.
It is run all the same, once, because the table of where the time goes must be from the full size, and because that rehearsal no longer collapsed. The fewest machines that will do are 256 of 8 cores, which is also the most that can be had.

It has a ramp of 310 s, 40 s of warm-up and 290 s of traffic, with the new seed 7405. 26 machines lose power in four steps from 105 to 153 s, and each is started again 30 s later. It should cost 600 core-hours, and is stopped early if the network does not form.

**The prediction.** It forms before the traffic. While calm the median machine is 55% busy, nothing fails, the median wait is 800 ms and the p99 2.2 s. The slowest are first contacts, and messages from the machines whose hosts withhold most.
The loss fills the machines for a minute, with a p99 of 7 to 10 s, but does not collapse the network. Under 1,000 messages fail, and under a twentieth of the restarts miss 45 s. So the aim of 5 s is missed.
