# Checks of every promise, on real processes

Each run of [the two checkers](../verify/promises/README.md), the bad ones too, by someone who wrote none of the product. No plan was run twice on one commit.
*Kept* means only that no run broke a row. The checkers had 8 of the machine's 32 cores, and in the last check 8 each. **The rest of it was busy**, so none of this shows what an idle machine does.

Power cuts (R31, T55) were [checked apart](#power-cuts). The checks up to 15a2d0e4 lacked hostile routers and hosts (R60, T54) and hot keys (R37), which [now have plans](#hostile-routers-and-hosts-and-a-popular-address).
R44 is judged only by the routers' own counters, and R57 only by searching relays' memory and disks.

| commit | checker | seed | broken |
| --- | --- | --- | --- |
| 557cbaf4 | router, 86 runs | several | R2, R8, R13, R25, R29, R30, R33, R36, R41, R42, R45, R46, R50, R53, R54, R56 |
| 557cbaf4 | newsroom | several | T4, T5, T8, T16, T17, T22, T26, T27, T29, T31 to T34, T36, T38, T41, T45, T47, T50, T51, T53 |
| 4e1dd2ff | router, the 17 default plans | 7101 | R30, R45, R48 |
| 4e1dd2ff | newsroom | 7102 | none |
| 28d972bc | router, the other plans but `calm` | 7103 | R30, R41, R42 |
| 7fcf2c88 | newsroom | 7104 | none |
| 344f737d | router: `isolated`, `half-nat`, `one-core`, `narrow`, `crowd` | 7105 | R16, R30, R41, R42 |
| **15a2d0e4** | router, the 17 default plans | 7106 | R14, R30, R42, R45 |
| **15a2d0e4** | newsroom | 7107 | T17 |

## 4e1dd2ff and 28d972bc, 2027-01-05

Every broken row was the product's fault, and none the checker's.

- **R30**, in the nine plans that gave a mailbox an old or empty disk and showed it. [It has one copy](bug-mailbox-one-copy.md).
- **R41.** A restart took 81 s in `isolated`, and up to 118 s in `half-nat`. [There was no route at all](bug-no-route-at-all.md) until others came back.
- **R42.** In `one-core`, all 8 addresses took 48 to 76 s to [come back](bug-many-destinations-restart.md). In `two-cores` the slowest took 37 s.
- **R45.** In `surge`, 182 of 2,243 ordinary messages failed. None was refused any more: 146 timed out, and the rest came behind those. [The stall](bug-surge-stalls-conversations.md) lasted for the whole surge.
  17 of the 20 failed streams were one router's. Its line was full, it had 130 tunnels of its own, and 325 of its builds were refused in 5 s.
- **R48**, which was kept at 557cbaf4. In `applications`, six local applications that never read took a router to 455 MiB. It fell to 144 once, so most of that was garbage, which the larger heap lets pile up.

The router's last two plans of seed 7101 overlapped with the start of the newsroom's checker, and the machine then ran out of memory. Messages in `applications` took up to 40 s, and no other rule broke.

In the newsroom's run, `publish` refused to replace both hosts at once, and so that story judged nothing. It now goes on until `publish` agrees.

## 344f737d, after the changes to guards and relays

R30, R41 (79 to 82 s) and R42 (up to 73 s) broke as before. **R16** was new: in `one-core`, [a mailbox that was taking mail refused its reader](bug-mailbox-opens-late.md).

## 15a2d0e4, after the last fix

- **R14**, new: in `floodfills`, [one message timed out although three later ones got through](bug-stream-misses-last-route.md). The two ends could talk for only 4 s more, so the rule may ask too much. It was not changed.
- **R30**, in six plans, as before.
- **R42**, now also in `two-cores`: one of eight addresses took 56 s to [come back](bug-many-destinations-restart.md).
- **R45.** In `surge`, 193 of 3,198 ordinary messages failed, in 11 streams of two routers. It is [the same stall](bug-surge-stalls-conversations.md).
- **T17**, new: [a source is told at every visit to try again](bug-source-not-told-of-lost-files.md) for a file that had one receipt, and was lost with that host's disk.

R48 is [mended](bug-garbage-fills-heap.md): `applications` peaked at 212 MiB. The plans that broke R16 and R41 were run on 344f737d, whose product code is the same, so those rows are broken too.

A row that is kept here can still be broken by [an open bug](bugs.md) that no plan provokes. [Publishing through stale hosts](bug-publish-through-stale-hosts.md) breaks T36 and T38, for example.

## Hostile routers and hosts, and a popular address

The first runs of [these plans](../verify/promises/README.md#hostile-routers-and-hosts-and-a-popular-address), each on four cores of a busy machine. Their author also wrote the cure below. The first four ran before the plans were committed, on 550eb3a8 or soon after.

| plan | seed | result |
| --- | --- | --- |
| router, `hostile` | 8101 | Void. The forger crashed its own routers on an empty cell, and the hostile routers' own drops were counted under R44 |
| router, `hot-key` | 8101 | Void. The checker did not record when its lookups were asked |
| newsroom, `hostile` | 8102 | **T54 kept**, in 40 claims |
| router, `hostile` | 8103 | R60's own rules were kept, but **R13 broke**: [one address was silent for 57 s](bug-swallowing-gateways.md), where R60's rule allows 60 |
| router, `hostile`, at `ad0eb235`, with the cure | 8103 | **Every rule kept.** The slowest message took 24 s |
| newsroom, `hostile`, at `b643f8bf`, on three cores | 8105 | **T54 kept**, in 40 claims |
| router, `hot-key` | 8104 | **R37 kept.** All 1,440 lookups were answered, and the eight busiest of 50 floodfills served 35% of the requests |
| its control, with cache nodes taken out | 8104 | R37 broke, as it should: they served 92% |

Nothing was sent to a private address. The bystander got at most 5.7 KB more than the stranger sent, which is within the stated 10 KB. Invented announcements made the floodfill send nothing at all.
The rules on private addresses and amplification, and T54's claims, have had no control with a faulty product.

## Power cuts

Neither check cut a real machine's power. Each shut an ext4 image down without flushing it, and killed the process. The disk never wrote half a block.

| commit | check | cuts | confirmed | lost | doubled or damaged |
| --- | --- | --- | --- | --- | --- |
| 28d972bc | a mailbox (R31), with [`verify/powercut/run`](../verify/powercut/README.md) | 19 | 65,800 | 0 | 0 |
| 28d972bc | its control, with syncing disabled | 19 | 29,917 | 28,957 | 0 |
| 7fcf2c88 | a newsroom's hosts (T55), with `verify/powercut/newsroom` | 12 | 17 | 0 | 0 |
| 7fcf2c88 | its control | 2 | 4 | 2 | 0 |

The mailbox's cuts caught 584 messages on their way. Nobody read or acknowledged mail during them.
