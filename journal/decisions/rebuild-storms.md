# Rebuild storms

*Begun on 2027-01-04, at `d17bd17`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** When a tenth of the routers vanish, 27% of tunnels break at once. In I2P a failed build is silent and is retried at once,
several at a time, and each build needs another working tunnel, so failure feeds on itself.

That last dependence was designed out from the start: a build here needs three live relays and nothing else. It was not rebuilt for the
comparison, so the baseline below is kinder than I2P. It has the silence, the immediate retries, four tries for each missing tunnel, and
no memory of who failed. All rivals are in `e039d4e`; [trade-offs](../measurements/trade-offs.md) says how to run them.

`storm`, 1,000 simulated routers, seeds 21, 22 and 23:

| design | attempts over need | repair p99, s | worst minute's p99, ms | packets a second |
| --- | --- | --- | --- | --- |
| `silent-builds`, the baseline | 3.58, 3.58, 3.65 | 5.4, 5.4, 5.5 | 3,078, 2,633, 3,479 | 85 |
| `serial-builds`: every build answered, a budget, one try at a time | 1.32, 1.35, 1.41 | 10.4, 10.5, 11.2 | 3,506, 3,399, 3,645 | 85 |
| **and a second try when one is overdue** | 1.32, 1.36, 1.39 | 7.4, 8.0, 7.9 | 3,380, 3,276, 3,830 | 85 |
| `spare-tunnels`: and a third tunnel each way, held ready | 1.32, 1.33, 1.40 | 10.1, 10.3, 10.6 | 2,716, 3,141, 3,047 | 93 |

![builds tried over time](../plots/storm-attempts.svg)

**The surprise was that the baseline repairs fastest.** Four tries at once nearly always include a live path, and on these lines relays can
afford them. It costs 2.7 times the builds, and it loses when things are worse: with half of the routers gone its repair p99 was 43 s against
29 s, and its worst minute 21 s against 11 s. On 500 real processes the direction was the same: 3.36 times the need and 5.6 s, against 1.46 and 8.4 s.

A second try for an overdue build is nearly free, since it replaces a retry that was about to come. Spares shorten the worst minute by a seventh,
but need half as many tunnels again, which is over the budget of 16 for four destinations. (Their repair figure is the time to replace the spare.)

## Is there feedback?

A share of 1,000 simulated routers is killed at once (`7554850`, seed 24). *Thin* lines are 8, 1.5 and 1 Mbit/s, with no hot destinations. *Recovered* is
the report's `longest_setback_s`: for how long the p99 of each 10 s was over 1.25 times the floor's. That includes the 10 s before the kill, whose last
messages were still on their way. No run broke a promise.

| lost | usual lines: attempts over need | refused | recovered, s | failed | thin lines: attempts over need | refused | recovered, s | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10% | 1.26 | 8 | 20 | 0 | 1.41 | 130 | 30 | 1 |
| 20% | 1.69 | 24 | 20 | 0 | 1.88 | 531 | 40 | 133 |
| 30% | 2.37 | 15 | 20 | 0 | 2.74 | 1,035 | 40 | 492 |
| 40% | 3.28 | 23 | 30 | 0 | 3.86 | 821 | 50 | 862 |
| 50% | 5.33 | 20 | 40 | 0 | 6.25 | 838 | 50 | 1,155 |

Drawing three hops blind would take 1.4, 2.0, 2.9, 4.6 and 8 tries, so there is no feedback, and the network recovers from every point. On thin
lines the survivors keep their full load with fewer relays, and for up to 50 s some sends are refused, all with `no_capacity`. An earlier sweep, at `d5f9176`,
had up to 2,360 of those, and took 70 s after the kill to recover from the worst.

![time to recover](../plots/sweep-recovery.svg)
![attempts, usual lines](../plots/sweep-usual-build-attempts-per-s.svg) ![attempts, thin lines](../plots/sweep-thin-build-attempts-per-s.svg)
![refusals, thin lines](../plots/sweep-thin-builds-refused-per-s.svg) ![waits, thin lines](../plots/sweep-thin-wait-p99-ms.svg)

Larger runs are in [scale](../measurements/scale.md).
