# The first paths of a new network

*2027-01-05.* All figures are simulated.

## The problem

`sim --explore --calm --changing --seed 2000 --seeds 100 --max-routers 300` passed 86 seeds at `7d5b5f7f`. In seed 2013, lightly loaded servers narrowed to 820 kbit/s, and messages waited 12 s.
The history showed why: 14 floodfills carried about 1,000 kbit/s each, and 99 other relays about 20.

Routers build their first tunnels seconds after a network starts. Other relays have not yet been dialled back and listed by then. So in 6 of 12 failing seeds whose hops were counted, 84 to 100% of the guards were floodfills,
and so were most other hops. The tunnels would have lasted up to ten minutes, and the guards for good.

## The options

| option | result |
| --- | --- |
| Wait for other relays before building | Not built. A network of floodfills alone must work, so every small network would wait for a timeout |
| Draw guards again whenever the sample has doubled, as in reservoir sampling | Not built. Every newcomer's sample doubles, so every router would meet twice as many guards |
| **Draw again once, if fewer than ten subnets had another relay and now ten have** (`f0324c40`) | Chosen. Seed 2013 went from 5.3 to 1.1 times the floor |

It costs one more build for each tunnel, and [a second draw of guards](../../docs/threat-model.md). `ProvisionalPathsTest` fails without it.

## The distribution

The same command, with [smaller receipts](smaller-receipts.md) and that morning's other changes to links too. There was time for only the first 51 seeds, some of which guided the work.

| | pass | median p99 over the floor | third quartile | 90th percentile |
| --- | --- | --- | --- | --- |
| `7d5b5f7f` | 43 of 51 | 0.89 | 1.33 | 2.59 |
| now | 45 of 51 | 0.92 | 1.15 | 1.77 |

The target of 95% is **missed**, and the search without `--changing` was not run. The six that fail are below. Each description is from the run's report or an earlier run's history, and none was traced to a line of code.

| seeds | what the slow or failed messages share |
| --- | --- |
| 2009, 2032 | They start on lines of 270 and 360 kbit/s. In 2032 the probable cause is that a message of 42 kB takes such a line a second, and the floor does not count those that wait behind it. In 2009 one router's streams are refused |
| 2008, 2012 | Mostly `no_capacity`, with 8 to 9% loss. In 2012, 62% of the routers have 380 kbit/s, and over half of all builds were refused |
| 2037, 2039 | Most go to a few hot destinations, while up to 38% of the lines narrow to under 900 kbit/s. Seed 2039 got worse, from 2.6 to 4.0 times the floor |
