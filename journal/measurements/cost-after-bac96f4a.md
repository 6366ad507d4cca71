# What the fixes after `bac96f4a` cost

2027-01-09. **Real**, with 100 routers. Each pair of commits ran in turn, on seeds 9701 to 9703, which is the order in each cell. The five loads ran side by side, each on its own cores of an otherwise idle machine of 32.

    ./hollowmere bench scenarios/NAME.json --routers 100 --set warmup_s=60 --seed 9701 --out DIR

`everyday` and `storm` had `--duration 300`, and `storm` its kills at 40 and 200 s. `steady` is [the comparison with Tor](../decisions/upkeep.md), with a warm-up of 200 s and 130 s of load. Tor was not run again, nor `outage` on 16 cores.

| load, cores | | `bac96f4a` | `f14d457b` | `bac96f4a` again | `21615c99` |
| --- | --- | --- | --- | --- | --- |
| `steady`, 8 | p99, s | 1.34, 1.54, 1.37 | 1.35, 1.54, 1.37 | 1.34, 1.56, 1.40 | 1.37, 1.47, 1.38 |
| | CPU for each message, ms | 21.9, 22.3, 19.9 | 21.7, 24.8, 23.9 | 25.8, 24.9, 20.3 | 21.5, 25.5, 21.4 |
| | bytes on the wire for each byte | 25.1, 26.8, 25.0 | 24.4, 28.5, 26.0 | 24.5, 27.3, 25.2 | 24.9, 27.6, 25.2 |
| `everyday`, 6 | p99, s | 1.68, 1.41, 1.28 | 1.67, 1.35, 1.21 | 1.65, 1.37, 1.28 | 1.70, 1.41, 1.28 |
| | packets per router a second | 60.6, 61.3, 60.0 | 61.2, 62.5, 62.9 | 59.7, 62.4, 59.5 | 62.7, 63.7, 61.8 |
| `storm`, 6 | p99, s | 1.78, 1.51, 1.41 | 1.75, 1.54, 1.62 | 1.90, 1.67, 1.47 | 1.77, 1.45, 1.42 |
| `outage`, 8 | p99, s | 2.08, 2.22, 1.53 | 1.96, 1.90, 4.21 | 2.14, 3.72, 1.98 | 2.13, 3.05, 2.08 |
| | slowest restart, s | 9.3, 9.6, 7.6 | 13.4, 9.5, 13.0 | 19.7, 9.4, 9.0 | 27.5, 11.6, 9.0 |
| `outage`, 4 | p99, s | 10.2, 13.4, 10.1 | 8.8, 13.2, 16.0 | 30.4, 18.6, 13.7 | 7.8, 19.6, 11.7 |
| | failed, of about 62,000 | 0, 0, 0 | 0, 0, 38 | 328, 4, 0 | 0, 2, 0 |
| | slowest restart, s | 28.5, 44.2, 36.3 | 40.4, **49.0**, 42.4 | **60.6**, 44.7, 41.3 | 36.1, 44.7, 41.1 |

The two runs in bold broke promise 4. No other broke a promise, and no other unexcused message failed.

The machine's host was busy in the third run of `f14d457b` and the first of `21615c99`: their cores waited for 712 and 566 s, and the others' for 7 to 156 s.

Calm waits and CPU differ by no more than two runs of one commit do. Routers send 1 to 5% more packets. On eight cores the slowest restart was longer in four pairs of six, and equal in two. That has not been traced.

Mail, newsrooms and transfers were not measured. Each bug's entry gives what is known of its own cost.
