# Gossip by ids, and one fetch at a start

**The problem.** With the full table of 2,400 floodfills, the review of `179b17f6` measured 122 to 174 MB a day for an idle client, and 3.5 MB and 5.3 s for a source's start on a phone's line.
Each change resent a bucket of ten router infos from three peers, and each voter at a start sent its whole slice. The targets were 30 MB a day, or 50 if published, and a start of 0.7 MB and 3 s.

**The targets for bytes are met. That for time is not: a start takes 4.2 to 4.5 s.** All figures are simulated, with one seed each.

## What was built

1. **Ids.** A differing bucket is answered with salted 8-byte ids, and unknown router infos are fetched once. A verifier is given the ids of the informant's buckets, and repeats those that it holds.
2. **An unlisted router compares a large table every two minutes**, samples it in between, and fetches relay lists every ten.
3. **One fetch at a start.** Three voters are asked at once, for ids. The router infos come from the proxies meanwhile, and nobody else is asked for them while their parts arrive.

Each one's own gain, from `FullTableTest` with that part switched off. It has one real client with no tunnels, among scripted floodfills that list 22,000 relays, on a line with no loss. A day is scaled from 20 minutes.

| | a start and 30 s more | the directory, MB a day |
| --- | --- | --- |
| all three | 473 kB | 11.9 |
| answers never use ids | 1,341 kB | 97.2 |
| the whole table every 20 s, and lists every 90 s | 588 kB | 33.5 |
| no waiting for parts that are arriving | 520 kB | not run |

The wait should matter more on a slow line, which that test lacks. No test fails without it.

## In the simulator

`scenarios/cost/devices.json`, in MB a day, both directions. Links' keepalives and a phone's measuring of its uplink changed in the same period, so the gains are not all this change's.

| floodfills | 600, before | 600, after | 2,400, first run | 2,400, second run |
| --- | --- | --- | --- | --- |
| unlisted, published | 54.6 | 38.0 | 58.3 | 41.9 |
| unlisted | 36.6 | 18.4 | 41.7 | 28.1 |
| `--client`, published | 49.2 | 37.3 | 43.5 | 37.9 |
| `--client` | 31.3 | 18.1 | 28.4 | 24.9 |
| `--client` on a phone | 64.3 | 22.8 | 27.7 | 25.8 |
| a source's first 30 s, median and most | 867 kB | 311, 420 kB | 671, 805 kB | 664, 725 kB |
| until it is ready, median | 4.3 s | 2.8 s | 4.5 s | 4.2 s |

- 600: `--routers 1000 --set floodfill_share=0.6 --set churn_per_hour=0.726`.
- First run: `--set warmup_s=120`. It needs a heap of up to 8 GB, and 20 minutes of two shared cores.
- Second run: the same with `--seed 2`, `churn_per_hour=0.235`, and the lines' shares at 0.9, five of 0.018 and 0.03. That gives more plain relays, about eleven clients of each kind, and 16 measured starts.

The first run missed for unlisted routers, whose acknowledgements were 17 MB where a `--client`'s were 10. Its lists of relays are short, and a thin sample made a router take the network for small, and so keep ten holders of backups. A large table now rules that out.
The lists are short in both runs. Full ones would add under 2 MB a day, by arithmetic, which leaves an unlisted router almost no margin.

## Why a start is still slow

[It has since been traced, and shortened](a-sources-start.md). At the time it was not known. The guess was that sources waited 2.5 s for a wide sample, since the first run had few plain relays. The second had more, and gained only 0.3 s. By reading, five steps follow each other:
the download, a fetch of what a voter has and the proxy lacked, the witnesses and lists, a fetch from a witness, and the first builds. Time them first. A witness's fetch only tells an update from a removal, and could go.

## Options that lost, all on paper

| option | why not |
| --- | --- |
| Simply gossip every two minutes | A new floodfill denies records after 45 s, and counts on their owners' knowing of it. After a large change a reader could be told a false "not found". The sample keeps that bound |
| Ids of 4 bytes | Safe if the entries are fixed before the salt is drawn. But at a start a hostile proxy sees the salt first, and could fit an entry to it |
| Let the proxies' download be a vote | One call fewer, but two hostile cards of three would decide the whole table |
| Take a voter's unknown ids for entries that it lacks | It saves a round trip, but the proxy could then omit every replica of one address |
| Put off a proxied call's hedge while parts arrive | A hostile proxy could delay every call with false parts. The long answers no longer pass through one |
| Relay lists a tenth as often | At ten minutes, about 12% of the router's own sample is already dead, by arithmetic. That slows a new destination's first builds |

## Found on the way

- A table that was behind by a twentieth was meant to hurry. But an answer stops at 400 entries, so one of 2,400 seldom could: it learnt 170 of 600 new floodfills in 45 s. The threshold now stops at 40.
- Every answer of gossip merged the lists of relays, which a profile put at a quarter of a simulation's time. They are now merged on demand. The gain was not measured.
- A relay's or a floodfill's own start still takes about 2.3 MB. It has no proxies to fetch from, and was not looked into.

## Small networks

A table of under 256 answers with whole buckets, as before. `./hollowmere sim --explore --unlisted --seed 49000 --seeds 120`, which draws 12 to 40 routers, failed no seed before or after all the changes to membership.
Of about 215 restarts none took over 20 s, and joining took 2.6 s at the median and 8.0 s at worst, both times. `scenarios/restart.json --routers 60 --seed 49500 --seeds 4`, run only afterwards, lost none of 80,401 messages, and its slowest restart took 8.8 s.

After the changes to [first guards](guards-of-a-new-network.md), [starts](a-sources-start.md) and [catching up](sleeping-devices.md#a-call-traced), on new seeds. That was at e211d9a3, where an errand did not wait for its first echo:

| `./hollowmere sim --explore --seeds 150` | seeds failed | restarts | seeds with one over 20 s, and 25 s | joining: median, worst |
| --- | --- | --- | --- | --- |
| `--unlisted --seed 49100000` | 0 | 281 | 1, 0 | 2.6 s, 8.0 s |
| `--seed 49200000` | 0 | 261 | 0, 0 | 2.6 s, 8.1 s |

With no floodfill configured, `sim scenarios/defaults.json --routers 600 --duration 150 --seed 4903` failed none of 61,688 messages and had no build refused. Its p99 was 1,525 ms, or 0.98 times the floor.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
