# What the fault search has found

`./hollowmere sim --explore --seeds 10000`, simulated, so the counts do not depend on the machine. A seed takes about two seconds
of one core. **The goal of no failure in 10,000 seeds is missed: 18 fail**, all on promise 4, at `48a370b`.

| router | seeds | fail | |
| --- | --- | --- | --- |
| the first that worked | 400 | 24 | 10 were linkage, and [one bug](tunnel-one-operator.md); the rest, and all below, restart |
| eight replicas instead of four | 400 | 37 | 35 passed with every line widened to 100 Mbit/s |
| `5180a52` | 1,500 | 36 | 2.4% |
| bug 1, with thrift's allowance taken from habit | 1,800 | 8 | 0.44% |
| and bugs 2 to 4 | 3,500 | 7 | 0.20% |
| and bugs 5 to 7, with fewer turns | 3,800 | 7 | 0.18% |
| and bug 8, with still fewer turns | 4,200 | 6 | 0.14%, from seed 3,801 on |
| and bugs 9 and 10: `48a370b` | 10,000 | 18 | 0.18% |

Other changes landed between the rows, and any change moves seeds, so the last four rows cannot be told apart. Bugs 5 to 10 were
each seen in a trace, but no gain from them was measured.

## The bugs

The restarted destination was nearly always ready within 10 s, and the trouble was mostly the sender's.

| | seeds | what happened | what changed |
| --- | --- | --- | --- |
| 1 | 2110, 3088 | The rush after a fault put the sender in debt, and it refused 20 probes of 23, even with lines a third full. | A stream ended by a restart may be replaced, and a peer refused for 16 s gets a turn (`WaitingList`). |
| 2 | 753, 638 | Lookups ignored a full tunnel until all answers came too late, and asked the same dead floodfills afresh each time. | They stay out of jams, use late records and bounces, and ask the silent last. A router that loses three neighbours refreshes its table. |
| 3 | 2651 | Tunnels that carried a few cells a second were kept, with idle servers all round. | Owners and gateways notice a crawl (`Pace`), and the tunnel is replaced. |
| 4 | 2207 | Each stream found out about a restart by itself, at the back of a queue of 100. | One lookup tells them all, and a standing queue is served from both ends. |
| 5 | 1839 | Tests of tunnels stayed lenient for as long as thrift lasted, so a relay that dropped cells was kept. | They are lenient only within 10 s of a notice. |
| 6 | 3051 | Builds preferred unused relays, which were the hostile ones, and shunned for two minutes those that had only restarted. Two leases had one gateway. | The preference is relaxed after three failures, shunning fades, and far ends are kept apart. |
| 7 | 2047 | The table's last slice was asked of one dead peer a round, for 80 s. | A late router asks all its peers. |
| 8 | 3231 | Made by the cure for 2: streams kept a tunnel jammed, and no lookup left at all. | One a second always may. |
| 9 | 1007 | A first retry waited over 20 s, a round trip borrowed from another stream. | At most 5 s. |
| 10 | 6014 | The only floodfill left was a hop of every tunnel. | Lookups and publications have a tunnel replaced (`HamletTest`). |

`ExplorerTest` keeps these seeds, except 3231 and 1007, which still fail for want of capacity; so bugs 8 and 9 have no test.

## What it cost, and what lost

Turns are paid for in a real overload, where refused conversations keep asking too. `overload --routers 300 --duration 480`, with
about 222 messages confirmed a second before the surge; the worst rate is that of every other 10 s.

| turns | moves off a crawl | confirmed | timed out | worst rate |
| --- | --- | --- | --- | --- |
| none | no | 154,692 | 5,099 | 191 |
| none | yes | 152,718 | 6,721 | 184 |
| after 10 s, four saved | yes | 141,874 | 32,492 | 142 |
| **after 16 s, three saved** | yes | 149,937 | 16,292 | 205 |
| the same, with bugs 8 and 9 mended | yes | 146,265 | 19,785 | 192 |

The first design, a turn every 10 s however long the conversation, made 115,068 messages time out instead of 3,976 (660 s, an earlier
router). Moving off every relay that says that it is crowded doubled the builds, from 7,004 to 14,488, and confirmed 7% less; it was
taken out again. At 1,000 routers `everyday` and `storm` have p99s of 1,419 and 1,424 ms, no failure, and 85.1 and 97.3
packets per router a second.

## The 18 that remain

| seeds | why | reached after |
| --- | --- | --- |
| 7616, 7641, 8137, 9653 | The disk was wiped, and every floodfill on the bootstrap list was dead, cut off, or wiped and so had a new identity. | 55 s, or never |
| 705, 1420, 3217, 5722, 8430, 9161 | The sender is on 1 Mbit/s, relays for others, and has 20 to 770 streams waiting, in five after a tenfold surge. | 45 to 66 s |
| 351, 1007, 2313, 3231, 8105, 8525 | Many relays are cut to 500 kbit/s, mostly with 20% loss. Replacements meet them again, and the moves run out. | 47 to 73 s |
| 8989, 9485 | Thrift refused all 23 probes, and no turn came. Other peers had probably used them up; that was not traced. | 48 and 59 s |

The first row is outside what [the promise assumes](../docs/promises.md), though the checker does not excuse it. Such a router could
join only by trusting whatever key answers at an old address, which would hand it to anyone on its path. It also explains `everyday` at
30 routers with `floodfill_share=0.3` and 30% wiped at 10, 20, 30 and 40 s: all nine floodfills lose their identities, and the ten
routers that never became sure of the time had nobody to ask. The other 14 are real misses.
