# Three restarts in the last fault search missed promise 4

    Findings: new
    Status: open
    Test: RestartAmongWrongClocksTest (expected to fail); ./hollowmere sim --explore --seed 152106326 --redrawn 1 --out out/few
    Found by: a model checking the project, on the way to 3fd9f7bd

At 42c14851, `sim --explore` ran 3,660 new seeds, where 10,000 were wanted. They were 160 from 152000000, and 500 from each thousand from 152100000 to 152106000. Of those ranges the second and sixth had `--unlisted`, and the fourth `--slots`.
Three failed, all by promise 4. Three more were counted apart, as restarts that no design could pass.

| seed | options | reached after | where the time went |
| --- | --- | --- | --- |
| 152103000 | `--slots` | 45.8 s | 40 s in delivering. Three more seeds with slots took 32 to 40 s, in the same step |
| 152106326 | `--redrawn 1` | 49.7 s | 24 s in building, and 21 in delivering |
| 152101322 | `--redrawn 1 --unlisted` | never | |

The last two are plans that leave too few relays.

**One more, on code that did not ship.** At c8d61124, `OverloadedRestartTest`'s draw with a warm-up of 76 s took 55 s. That commit left a silent guard after 0.3 s, which was then taken back for another reason.
At 42c14851 all 60 draws passed, and so did 90 more. The miss was not traced, so the revert may not be why.

## Traced

| seed | now | cause |
| --- | --- | --- |
| 152103000 | 40.1 s | Not traced further. A probe cannot choose its slot, and six of the eight slots are paused for 12 s meanwhile |
| 152106326 | 48.7 s | All floodfills die, and four relays of 1 Mbit/s are left. Over 50 of the destination's builds are refused before it has an inbound tunnel, after 23 s, all through the same guard. Refusals go on afterwards |
| 152101322 | never | Not too few relays, but wrong clocks. Three routers are set back by 40 s and two forward by an hour, among ten relays. Five routers then lack the time to the end, two of the restarted ones among them |

In the second, relays refuse as promise 5 demands, and a tunnel needs three of the four. Trying the other guard sooner might save some seconds, and was not tried.
Since [a neighbour's quota among so few relays was doubled](few-relays-refuse-with-room-to-spare.md), it takes 27.9 s. Just before that it took 43.9 s, so other draws may still miss.

The third has no safe cure. Where no majority agrees on the time, a router that picked one could hand over late messages and accept old leases, against promises 1 and 3. `RestartAmongWrongClocksTest` shows it, and that two wrong clocks of ten do no harm.

**A second model, reading it at 15300e78, agrees about the third.** The restarted router hears what it would hear if a few liars had the odd clocks, so it may not pick a side. If routers whose clocks had just stepped gave no vote, fewer liars would be a majority, and clocks that were wrong from the start would still do it.
The first is not traced, and the second has a cure left to try: the other guard, after a few refusals.

## Only the clocks are left

At 2e11ce36 the slowest restart of seed 152103000 takes 15 s, and that of 152106326 12.5 s. Much has changed since, and their draws with it, so that shows only that these seeds no longer fail.
A search of 300 seeds with `--unlisted` had no restart over 20 s, of 641. Of 370 plans with few relays, two missed, for [two](empty-disk-and-dead-holders.md) [other](only-far-ends-are-left.md) reasons.

The wrong clocks have a proof and a second reader, above. The router says that it waits for the time, and that most must agree. It can be closed once a reader accepts the two seeds as gone.
