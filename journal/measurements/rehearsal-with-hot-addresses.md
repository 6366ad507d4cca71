# Rehearsing with the hot addresses' full load

2027-01-10. **Real** runs of `scenarios/rehearsal.json`, as [the guide](../../docs/large-runs.md#rehearsing) describes.

**The question,** which one machine cannot answer: with the full network's table of floodfills, do five addresses that each get 2,000 messages a second keep up on crowded machines, and do all five promises hold through the loss of a tenth and then of a region?
No earlier rehearsal had that load, unlisted routers or empty disks, and none had [keepers](../decisions/records-or-addresses.md). Promotion by lot adds about 1,400 floodfills to the full network's 2,400, so the rehearsal has 3,840. That takes 6,400 routers, and with the hot addresses' traffic 48 machines of 8 cores.

## The first

At `8c850001`.

**The prediction.** It forms. The calm machines are 70% busy. Hot addresses on slow machines make their senders wait, and nothing that was accepted fails until the partition. No relay holds a pair. A few dozen restarts miss 45 s, most of them in the partition.

**It failed,** for 87 core-hours, and 22 more went to a start that lacked the native libraries. The seed was 9101. Five machines lost power from 73 to 122 s, two of them with a hot address, and two came back with empty disks. Asia was cut off from 203 to 264 s.

| | |
| --- | --- |
| the calm machines: busy; withheld by their hosts | 82%; 15%, and 25 to 45% on the worst |
| an ordinary router's wait for a core; its rest between turns | 5.4 ms; 29 ms. In [the full run](where-the-time-goes.md) they were 0.8 and 5 |
| calm, not hot, without the three fullest machines: median, p99; failed | 1.45 s, 7.1 s; 0.1% |
| calm, hot | **four of the five refused 40 to 80% with `peer_full`, from the first 10 s, while their routers used 10 to 30% of a core** |
| unexcused failures | 1,375,350 of 2.5 million, of which 1,187,280 were `peer_full` |
| promise 1 | 16 outcomes came after 60.4 s, all on one router of a returning machine |
| promises 2 and 3 | kept, in 28 million records and 1.7 million lookups, with 1,150 unlisted routers |
| promise 4 | 1,401 of 2,634 restarts missed it |
| promise 5 | 39 violations |
| online addresses that were called offline | 166: on the three fullest machines, and in Asia just after the cut |

**The prediction was wrong, and the cluster too small.** A machine had 80 floodfills, where the full run has 15, and the other routers ran under `nice` behind them. With this table a start takes about 3.7 CPU-seconds. A returning machine starts a router every second, which takes half of it, so it stayed full until 30 s after the last.
Its floodfills were ready in 7 to 25 s at first, and the other routers, which start last, in 45 to 125 s. Three machines whose hosts withheld a quarter or more never caught up from forming.

Two things were the product's own. The hot addresses refused load for which they had the CPU. And while two of them were down, lookups took 27,000 requests a second, and a quarter of all bytes.

## The second

At `b205cc68`, with the same scenario and times, on 72 machines, of which seven lose power and three of those their disks. Since the first, routers rest by another rule, a hot address holds nobody back while its thread has time, it gets the optimising compiler, and lookups of a dead one are cheaper.

**The question:** on machines that are no fuller than the full run's, do the promises hold?
**The prediction:** calm machines are 65% busy, and the hot addresses refuse nothing while calm. Under a twentieth of the restarts miss 45 s, all of them in the partition. Promises 1, 2, 3 and 5 hold, and no online address is denied.

**It was calm at the floor, outlasted the loss of a tenth on sound machines, and broke three promises on starved ones,** for 125 core-hours. The seed was 9102. The power went from 71 to 119 s, and Asia was cut off from 201 to 261 s.
No hot address lost power, but one was in Asia. There were half as many machines again, so **this does not show what the changes gained by themselves.**

| | first | second |
| --- | --- | --- |
| the calm machines: busy; withheld by their hosts | 82%; 15% | 54%; 9% |
| forming, s: p99, the slowest | 122, 256 | 24, 48 |
| calm, all addresses: median, p99, ms | 9,896, never | **773, 1,876.** The floor's are 836 and 1,555 |
| calm: failed | 150,266 of 419,435 | **0 of 494,424** |
| a hot address's router, at 2,000 messages a second | refused most | 28 to 46% of a core, and 61 to 82% while it compiles |
| after the loss, until the cut: failed, of those that are not hot; hot | | 12 of 326,592; 8,558 of 944,501, at two addresses |
| the same: the worst ten seconds' p99 | never | 7.9 s, until one hot address began to refuse |
| from the cut on: failed | | 119,993 of 1.1 million. The median was 10 s for 20 s |
| the busiest floodfill, over the mean | 115 | 11, where a keeper has 3 |
| promise 1 | 16 late outcomes | 1, after 60.1 s |
| promises 2 and 3 | kept | kept, in 31 million records and 790,000 lookups |
| promise 4 | 1,401 of 2,634 missed it | 227 of 2,065. The median took 16 s |
| promise 5 | 39 | 3, all at one router |
| online addresses that were called offline | 166 | 19,231, nearly all of that router's hot address |

### Where the time went

| phase | machines | half | 90% | last |
| --- | --- | --- | --- | --- |
| addresses ready, s from the first start, with a ramp of 160 | 72 | 167 | 169 | 186 |
| calm: the p99 of a machine's messages, s | 72 | 1.69 | 1.88 | 2.97 |
| the survivors' waits are calm again, s from the first loss | 65 | 0 | 50 | 80 |
| the same, from the cut | 61 | 30 | 80 | 90 |

The last three leave out hot addresses.

| percent of the cores' time, until 90% had finished | forming | calm | after the loss | after the cut |
| --- | --- | --- | --- | --- |
| computing | 41 | 27 | 31 | 45 |
| sending: system calls and interrupts | 14 | 17 | 20 | 23 |
| waiting for the disk | 0.2 | 0.1 | 0.0 | 0.0 |
| withheld by the host | 6 | 9 | 9 | 8 |
| idle | 39 | 46 | 40 | 24 |

A typical calm message took 773 ms: 681 of distance, 73 at its 14 stops, and 19 of all else. The slowest hundredth took 2,984: 718 of distance, 677 at the stops, 492 to be accepted, and 428 for resends.

### Why the last ones were last

| what broke | where | what that machine had |
| --- | --- | --- |
| the late outcome | 3 | Its host withheld 62 to 71% for those 15 s, and the router ran under `nice` |
| 177 restarts | 2 | 35 to 68% withheld, until after its last start |
| 50 restarts | 48, and four on 11 and 35 | Empty disks, so each start checked the whole table. They fell in the cut or the 45 s before it, and 48 was 95% busy |
| promise 5, and most denials | 67 | A hot address. From 125 s the machine was nearly full, and from 185 s its host withheld 25 to 50%. It was then cut off too. Its router got 2 to 6% of a core, and was out of reach until a minute after the cut had ended |
| 1,300 refusals, at 90 s | 16 | A hot address, on a machine that was 80% busy. Not traced |

**The prediction** was right about the calm. It was wrong about the promises, since it left out that some hosts withhold most of a machine for a minute. Those are faults that the run does not record, and the checker rightly does not excuse them.

**What is the product's own.**

- A cut of 15% makes 26,000 builds a second for ten seconds, most through dead hops, and every hot address refuses a sixth to a third of its load for half a minute or more.
- Addresses were still denied during the cut and after it, [which had seemed cured](../bugs/not-found-in-a-partition.md).

**The gate for a run at full size is not passed.** Its machines would have 156 routers each, where these had 89.

## The third

At `b7e146af`, on as many machines as the second, and with the same faults and times. Since then, a busy address [reopens at once](../bugs/address-reopens-slowly.md), and floodfills [doubt an absence for ten minutes](../decisions/ten-minutes-of-doubt.md).

**The question:** do those two cures hold with the full table and load, and do the promises?
**The prediction:** no address that had published is denied. Hot addresses on sound machines refuse under a twentieth after the cut. Promises 2 and 3 hold. Some restarts with empty disks still miss 45 s near the cut, since nothing was changed for them.

**It failed no message until the cut, and then broke promises 4 and 5,** for 134 core-hours. The seed was 9103. The power went from 74 to 122 s, and Asia was cut off from 204 to 265 s. No hot address lost power, and one was in Asia.
The hosts withheld less than in the second, and no hot address was on a starved machine, so **part of the gain is luck.**

| | second | third |
| --- | --- | --- |
| the calm machines: busy; withheld by their hosts | 54%; 9% | 50%; 7% |
| calm, all addresses: median, p99, ms | 773, 1,876 | **698, 1,501.** The floor's are 836 and 1,555 |
| calm: failed | 0 of 494,424 | 0 of 524,359 |
| after the loss, until the cut: failed | 8,570 of 1.27 million | **0 of 1,273,755** |
| the same: the worst ten seconds' p99 | 7.9 s, and then refusals | **2.2 s** |
| from the cut on: failed | 119,993 of 1.1 million | 10,120 of 1.1 million. Nearly all were `peer_full` at hot addresses, in the first 30 s |
| promise 1 | 1 late outcome | kept, in 4 million messages |
| promises 2 and 3 | kept | kept, in 31 million records and 650,000 lookups |
| promise 4 | 227 of 2,065 missed it | **106 of 2,140.** The median took 11 s, and the slowest 77 |
| promise 5 | 3 cells | **2,683 cells,** at one router in one millisecond |
| online addresses that were called offline | 19,231 | 0 |

### Where the time went

| phase | machines | half | 90% | last |
| --- | --- | --- | --- | --- |
| addresses ready, s from the first start, with a ramp of 160 | 72 | 166 | 168 | 171 |
| calm: the p99 of a machine's messages, s | 72 | 1.49 | 1.68 | 1.73 |
| the survivors' waits are calm again, s from the first loss | 65 | 0 | 50 | 50 |
| the same, from the cut | 61 | 30 | 30 | 90 |

| percent of the cores' time, until 90% had finished | forming | calm | after the loss | after the cut |
| --- | --- | --- | --- | --- |
| computing | 39 | 26 | 31 | 54 |
| sending: system calls and interrupts | 14 | 17 | 21 | 25 |
| waiting for the disk | 0.2 | 0.1 | 0.0 | 0.0 |
| withheld by the host | 5 | 7 | 6 | 5 |
| idle | 42 | 50 | 42 | 17 |

A typical calm message took 697 ms: 619 of distance, which is its limit on those routes, 60 at its 14 stops, and 18 of all else. The slowest hundredth took 1,741: 862 of distance, 545 for the lookup, and 171 at the stops.

### Why the last ones were last

| what broke | where | why |
| --- | --- | --- |
| 106 restarts | 11, 35 and 48, the three with empty disks | All began in the cut or the 25 s before it, while those machines were 96 to 99% busy with their 82 to 96 starts, of several CPU-seconds each. Most ran under `nice`. Before that, starts with empty disks took at most 25 s. With their disks, none on the larger side took over 30 |
| promise 5 | 60, in Asia, 22 s after the cut had ended | A gateway that was refusing 7,800 datagrams a second. [Its refusals probably cost its tunnel the link](../bugs/refusals-evict-a-tunnels-link.md), which has been mended since |
| 10,032 refusals | the hot addresses | The cut filled the cores. From 6 to 16 s after it, the four outside Asia refused 2 to 13% of their load, where it had been 17 to 31%, and from 36 s on next to none |

**The prediction** was right about the denials and the restarts. It was wrong about the refusals for half a minute, and did not foresee promise 5.

**The gate for a run at full size was still not passed.** Nothing was changed for the restarts: a start that checks 3,840 router infos would have to cost less.

## The fourth

At about `33c884af`: a draft of one small cure differed. As the third, with the gateway's refusals mended, and with [b664abbb's rule for rests](the-stops-on-crowded-machines.md) again, since storms on one machine could not tell the two rules apart.

**The question:** which rule is better on many machines, and does the code that is to ship keep the promises?
**The prediction:** the calm p99 is a fifth longer than the third's, and the cut fails no more. Promise 5 holds. Restarts with empty disks still miss 45 s in the cut.

**It kept promises 1, 2, 3 and 5, and broke promise 4,** for 126 core-hours. The seed was the third's. The power went from 78 to 126 s, and Asia was cut off from 208 to 269 s, with one hot address.
The hosts withheld half as much as in the third, so the two rules for rests cannot be told apart here either. The prediction was right, except that the calm was no slower.

| | third | fourth |
| --- | --- | --- |
| the calm machines: busy; withheld by their hosts | 50%; 7% | 45%; 3% |
| calm, all addresses: median, p99, ms | 698, 1,501 | **689, 1,545.** The floor's are 836 and 1,555 |
| calm: failed | 0 of 524,359 | 0 of 575,642 |
| after the loss, until the cut: failed; the worst ten seconds' p99 | 0 of 1,273,755; 2.2 s | **0 of 1,275,356; 2.1 s** |
| from the cut on: failed | 10,120 of 1.10 million | 5,255 of 1.05 million. Most were `peer_full` at hot addresses, in the first 30 s |
| promises 1, 2 and 3 | kept | kept, in 4 million messages, 31 million records and 600,000 lookups |
| promise 4 | 106 of 2,140 missed it | **172 of 2,188.** The median took 11 s, and the slowest 68 |
| promise 5 | 2,683 cells | kept |
| online addresses that were called offline | 0 | 0 |

### Where the time went

| phase | machines | half | 90% | last |
| --- | --- | --- | --- | --- |
| addresses ready, s from the first start, with a ramp of 160 | 72 | 166 | 168 | 170 |
| calm: the p99 of a machine's messages, s | 72 | 1.48 | 1.64 | 1.72 |
| the survivors' waits are calm again, s from the first loss | 65 | 0 | 50 | 50 |
| the same, from the cut | 61 | 20 | 30 | 30 |

| percent of the cores' time, until 90% had finished | forming | calm | after the loss | after the cut |
| --- | --- | --- | --- | --- |
| computing | 38 | 25 | 30 | 49 |
| sending: system calls and interrupts | 13 | 16 | 20 | 24 |
| waiting for the disk | 0.2 | 0.0 | 0.0 | 0.0 |
| withheld by the host | 2 | 3 | 4 | 3 |
| idle | 47 | 55 | 47 | 24 |

A typical calm message took 687 ms: 620 of distance, which is its limit on those routes, 51 at its 14 stops, and 16 of all else. The slowest hundredth took 1,819: 748 of distance, 438 at the stops, and 359 for the lookup.

**The last ones** were the late restarts. All were under way during the cut, on machines that their own starts had filled: those with all but two were over 90% busy. 125 were on machine 43, which had kept its disk and had more routers than most, and 47 on the three with empty disks. So an empty disk is not needed.

**The gate is not passed, and this table stands for the main job.** The full run's machines would each start 156 routers, where these started about 90.
