# The target and the limits, simulated

2027-01-10. Every figure is simulated, with stand-in cryptography, and each seed ran once. The sizes are what two cores of a busy machine did in about twenty minutes: **a twenty-fifth of the target for `tenfold`, and a fiftieth for `million`.**

*Slow cores* are those of `starved/large-run`, but each router has one to itself, as a volunteer's has. That is `--set network.routers_per_core=1 --set network.start_cpu_s=1`, with `cpu=0.45` and `packet_us=40` on each line.
Those costs were fitted to young processes on crowded machines. [A real router on an idle core](../decisions/one-address-under-load.md) confirms several times as many short messages. A thread's share includes its wake-ups, which grow fewer as it fills, so 80% busy is further from the limit than it looks.

## `tenfold`

`sim scenarios/tenfold.json --routers 1600 --seed 7411`, on slow cores, at `b4609645`. **None of 2,886,793 messages between live ends failed, and no promise broke.** The p50 was 702 ms, and the p99 1,489, which is 0.96 of the floor's.
In the ten seconds of the deaths the p99 was 4.2 s, and in the next ten 1.4. The slowest restart took 6.9 s.

| % full: the mean, and the fullest | before the surge | at its top | 5 s after the deaths | 30 s later |
| --- | --- | --- | --- | --- |
| a hot address's thread | 11, 13 | **73, 78** | **93, 98** | 84, 87 |
| a floodfill's thread | 8, 20 | 38, 75 | 68, **98** | 49, 81 |
| another server's thread | 3, 13 | 25, 59 | 50, 84 | 35, 66 |
| a home relay's uplink | 2, 15 | 21, 52 | 45, 85 | 31, 60 |
| a server's uplink | 0, 1 | 2, 6 | 5, 11 | 3, 9 |
| packets for each router and second | 55 | 388 | 878 | 551 |

**The hot addresses' threads limit it.** Theirs is the load that grows with the network: 800 messages a second each here, and 20,000 at the full size. That needs slots or a fast core. A relay's load hardly grows: 400 routers sent 376 packets each a second, and 1,600 sent 370.
The deaths more than double the packets for ten seconds, and leave them 40% higher until the dead return.

## `million`

`sim scenarios/million.json --routers N --duration 300`, on slow cores, at `b4609645`, with seeds 7402 and 7412. No promise broke. Only a third of the sleepers call in 300 s.

| routers and devices | 5,200 | 20,800 |
| --- | --- | --- |
| failed messages; failed calls | 0 of 47,381; 0 | 0 of 191,293; 0 |
| p99, ms; over the floor's | 1,486; 0.94 | 1,429; 0.90 |
| from waking to the mail, p99 | 3.9 s | 3.8 s |
| builds refused or given up, where the aim is 2% | 1.8% | **2.4%** |
| a floodfill sends, kB a second | 67 | 143 |
| MB a day: a connected device; a sleeper, if every call were the morning's | 34; 19 | 49; 25 |
| the directory's share of bytes; of the simulator's CPU | 14%; 32% | 17%; 33% |

**Room for tunnels is the first thing to run short.** At 20,800 no thread was over 39% busy, and no uplink over 20%. Owners gave up 2,317 builds, while relays' own counts of refusals were under one a second. So those were presumably spares that met a relay which was three quarters full.
**What grows is the directory and the floodfills' traffic,** and these sizes, with 12 and 48 floodfills, do not show where that stops. The full size has 2,400. No store is simulated.

## The limits

All at `b4609645`, with `--crypto stand-in`. None broke a promise.

**More load.** `tenfold` with 100 routers on slow cores, seed 7404, a warm-up of 45 s and 90 s of traffic. The surge lasts from 10 to 70 s. A tenth die at 40 s, and return after 20. Conversations take half a minute to reach their full rate, so the surge stays a little under its factor.

| the surge's factor | 20 | 30 | 40 |
| --- | --- | --- | --- |
| most confirmed, for each router and second | 14.6 | 23.3 | 29.7 |
| p99 of each ten seconds from 40 s, in s | 8.1, 3.4, 1.6, 1.3 | 11.4, 7.7, 3.1, 1.5 | 37, 37, 30, 19 |
| failed | 0 | 0 | 481 of 95,339, all refusals |
| at 60 s: home relays' uplinks; servers' threads; servers' uplinks | 52%; 57%; 7% | 80%; 75%; 10% | **91%; 83%;** 13% |

**The network stops keeping up between 30 and 40 times `everyday`,** when home relays' uplinks are full. It then refuses, and does not collapse. Servers have line to spare but little thread, and [only middle hops may prefer them](../decisions/capacity-weights.md).

**Traffic that it handles badly.** All messages go to one address, and a tenth of the routers die in 5 s. *Usual* cores have a `cpu` of 1 and no `packet_us`.

| | offered, a second | cores | the address's thread | p99 of the worst 10 s | failed |
| --- | --- | --- | --- | --- | --- |
| `tenfold`, 150 routers, seed 7403 | 2,000 messages | usual | 32% | 2.3 s | 0 |
| the same seed, in a surge | 1,600 at the deaths, rising to 2,100 | slow | 91%, then full | **17.5 s**, and over 11 for 40 s | 0 |
| `strangers`, 200 routers, seed 7405 | 1,200 first contacts | usual | 59% | 3.8 s | 0 |
| seed 7407 | 1,000 first contacts | slow | full | **for ever** | **5,873 of 58,025** |

The last is `sim scenarios/strangers.json --routers 200 --duration 60 --seed 7407 --set traffic.messages_per_router_minute=300 --set traffic.hot_share=1 --set traffic.messages_per_conversation=1 --set 'events=[{"at_s":20,"kind":"kill","share":0.1,"over_s":5}]'`.

So there are two hard cases.

1. [An address whose thread is full falls ever further behind](../bugs/hot-addresses-fall-behind.md). That is open, and it then failed the real run of 40,000.
2. [A hot address that died cost four times the packets of a live one](../bugs/dead-address-multiplies-its-traffic.md). It now costs twice.

## Storms and hosting ranges, on new seeds

At `21841209`, which is before [long messages](../decisions/long-messages.md). No promise broke in any run. Real storms and the search of 3,000 seeds are not part of this.

| aim | three seeds | |
| --- | --- | --- |
| `starved/large-run` fails no message | None failed on seeds 7451 to 7453. The worst ten seconds had a p99 of 5.4, 4.6 and 4.7 s, and restarts took up to 16.1 s. But its cores are now only 60 to 64% busy when calm, and it was not run at 70% | met as the file stands |
| With cores to spare, its peak is at most 1.4 times the calm packets | The worst 30 s had 1.82, 1.90 and **1.94** times those of the 30 s before the deaths, which were 61 to 66 | **missed** |
| `one-hosting-range` fails none, at 200 routers | None on seeds 7461 to 7463. The p99 was 2,428, 2,148 and 2,166 ms | met |
| the same, with a third of the range cut off for three minutes | None. 2,267, 2,162 and 1,908 ms | met |
| at 800 routers | None. 2,696, 2,568 and 2,314 ms. But seven builds in ten are refused or given up | met |
| at 800, with the cut | None. 2,538, 2,414 and 2,268 ms | met |

The cut is `--duration 240 --set 'events=[{"at_s":30,"kind":"partition","who":"line:server","share":0.333,"for_s":180}]'`.

Four scenarios were to stay within 10% of their p99 at `4498513b`, and do. They had 150 routers and 200 s, or 300 for `outage`, on seeds 7431 to 7433. No message failed in either version.

| p99, ms | `4498513b` | `21841209` | the worst ratio |
| --- | --- | --- | --- |
| `everyday` | 1,326; 1,195; 1,300 | 1,329; 1,218; 1,265 | 1.02 |
| `storm` | 1,405; 1,276; 1,363 | 1,411; 1,288; 1,316 | 1.01 |
| `outage` | 1,886; 2,398; 2,160 | 1,833; 1,962; 1,645 | 0.97 |
| `real-lines` | 2,266; 2,039; 1,965 | 2,020; 1,698; 1,933 | 0.98 |

In those runs a router has 29 or 30 tunnels, where the brief has 8 to 16.

## `everyday`

`sim scenarios/everyday.json --routers 4000 --duration 300 --seed 7413`, at `1e5d5479`: a p50 of 711 ms and a p99 of 1,458, with no failure in 906,192 messages, and 65 packets for each router and second.
