# A million devices, and 40,000 routers in the simulator

All figures are simulated, with one seed each, on a machine whose other cores were busy.

## Why 40,000 routers no longer fitted

With a heap of 60 GB, `everyday` filled its old generation when a quarter of the destinations were ready. Walking the objects of 100 routers of `everyday --routers 2000 --set floodfill_share=0.15` gave:

| seconds after the start | 3 | 10 | 20 | 150, under traffic |
| --- | --- | --- | --- | --- |
| kB for a router | 517 | 1,323 | 1,591 | 1,274 |
| its links | 82 | 358 | 485 | 281 |

A link took 1.8 kB in 45 objects, so links were 40 to 55% of a router. No other field held over 4%. So 40,000 routers needed 51 GB at least, and 64 at the start. The old generation had 40.
The guess that the table's download was to blame was wrong: 2,400 floodfills agree within 15 s. But a router that joins before then keeps 86 kB of notes on the table's changes.

| change | gain, by arithmetic on those walks |
| --- | --- |
| A link's rarely used queues are made on first use | 0.3 kB a link, or 6% of a router. Real routers gain too |
| Above 10,000 routers, the others start after the floodfills agree, and over 60 s, not 20 | A start's links last 36 s, so about half as many are there at once. And those 86 kB |
| Objects are aligned to 32 bytes, so four-byte references reach 126 GB, not 62 | They are 13% larger. Eight-byte references would cost 19% |
| The young generation has a ninth of the heap, not a third | On a machine of 125 GB the old one has 83 GB |

A link's keys, windows and timers could only shrink by merging its classes into one, which was not worth it.

The CPU's profile is flat, at 18 µs a packet. The directory's merging of relay lists was the largest part, a tenth, and a quarter of that is now cached. Among under 24 floodfills every list caused a merge, which was 35% of `million --routers 5200`. That is gone.

**The prediction**, for `./hollowmere sim scenarios/everyday.json` on 32 idle cores and 125 GB, which has not been run: 55 to 65 GB live, 70 at the start, 4 to 5 billion packets, and 50 to 75 minutes, of which full collections take 10 to 20.
So it should fit, and may miss the hour.

**A shorter run was made,** with 240 s of traffic and the death of a tenth. [Its results](forty-thousand-real.md#the-run) stand beside the real run's. It took 33 minutes on 24 cores, with 56 to 64 GB live after full collections, and 100 GB resident.
A first try had been slower, since [half of its time went to merging lists](../decisions/lists-in-an-outage.md). A calm second of traffic now takes 3 s on 24 cores, so the whole scenario would take about 55 minutes on 32. That is arithmetic, and was not run.

## `million`

Each router of `everyday` has 22.5 devices that sleep, and 2.5 that stay connected. At the start of the traffic every sleeper's wall clock jumps by a night, so each fetches the directory anew at its next call, with three letters on average.
Opening a laptop causes no call, so no morning can be steeper than that.

**No store is simulated.** Three hot destinations stand in for the mail hosts, and answer polls with messages of the real sizes. Letters to sleepers are not sent: the hot destinations' usual traffic, which is far more, stands in for them.

`./hollowmere sim scenarios/million.json --routers N`:

| routers and devices | 1,300 | 2,600 | 5,200 | target |
| --- | --- | --- | --- | --- |
| failed messages | 0 of 37,513 | 0 of 74,249 | 0 of 149,269 | 0 |
| failed calls | 0 | 0 | 0 | |
| p99 over the floor | 0.92 | 0.83 | 0.88 | 1.25 |
| builds refused | 0.2% | 1.8% | **2.7%** | 2% |
| from waking to the mail, p99 | 3.9 s | 3.3 s | 3.6 s | |
| a server, GB a day | 9.8 | 11.1 | 12.9 | |
| a relay at home, GB a day | 7.0 | 7.3 | 10.2 | |
| a floodfill sends, kB/s | 44 | 60 | 119 | |
| a sleeper, MB a day if every call were the morning's | 17 | 19 | 25 | |

Four times the network costs no kind of router four times as much. But costs do grow, and these sizes do not show where they stop. They have 4, 6 and 12 floodfills, and below 24 every router fetches every floodfill's list of relays.

**Refusals miss the target at the largest size.** Relays have room for about 700 tunnels, and hold 290 on average, by arithmetic. Four fifths of the refusals fall in three minutes, and one relay was a hop in a third of them.
It had been drawn as a guard unusually often in the network's first seconds. That those minutes are when the first tunnels are replaced together is a guess. Sleepers hold 5% of the tunnels. The connected devices hold a third, since a router with one destination keeps four spares.

**A first run at 5,200 failed: 87% of builds were refused, and 1,297 messages timed out.** Its connected devices started in the network's first two seconds, when only the twelve floodfills were listed.
They drew those as guards and filled them. A `--client` leaves a guard that refuses only after a day, so some never had a tunnel, and tried twice a second throughout. In the runs above, devices therefore joined a network that had formed.

## With the first guards mended

Both had one cause, [the guards of a new network](../decisions/guards-of-a-new-network.md). The connected devices start in the first two seconds again. `./hollowmere sim scenarios/million.json --routers 5200`, with the same seed, then failed none of 149,445 messages, and had no violation.
**216 of 64,350 builds were refused, or 0.34%.** The p99 was 0.88 times the floor, and that from waking to the mail 3.6 s. The other sizes were not run again.

The warm-up is not counted, and is overloaded: all 4,500 sleepers make their first call within two minutes. Eight destinations had no tunnels by its end. The one that was looked into was a sleeper whose builds were refused, and which had tunnels at its next call.
