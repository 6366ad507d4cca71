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
