# The fault search on the merged router

The fixes that followed the review of `557cbaf4` were written side by side, and these are the first searches of all of them together. All is simulated. Each search was stopped by the clock, and is far short of the 20,000 seeds that are wanted. The calm search was not run.

| commit | `sim --explore`, from seed | seeds | failed, redrawn plans included |
| --- | --- | --- | --- |
| `2affeaa6` | 88100000 | 506 | 0 |
| `7d6d490d` | 88200000 | 564 | 0 |

**Seeds that had failed `CollapseCheck`.**

- 9300109 is no collapse. The plan's last floodfill leaves at 489 s, so its replacement has an empty bootstrap list and founds a second network, which later newcomers join. The timeouts that were flagged are between the two.
  `557cbaf4` has 940 timeouts in that run, and the new router 693. [The rule now knows this case](../reviews/changed-tests-tunnels.md).
- 9300130, 9200036 and 78000210 pass, with the old exception and with the new one. In the first two, most newcomers never join. In 9300130 as many messages fail as at `557cbaf4` (2,520 and 2,522), but more of them by `timeout` (2,353 and 1,753), and fewer by `not_found`.

Among full relays (79000057), 90 of 114 destinations become ready. That passes, but 105 did at `557cbaf4`, before [the second pool](../bugs/watching-endpoint.md).

The search did not find [the silent guards](../bugs/silent-guards.md) or [the slow forming](../bugs/slow-forming.md). Its networks have at most 40 routers, and both showed only in larger ones.

## Later searches

| commit | command | failed | counted apart |
| --- | --- | --- | --- |
| 9ce8797d | `sim --explore --seed 94000000 --seeds 900` | 0 | 2 |
| e1d34c56 | `sim --explore --unlisted --seed 94100000 --seeds 700` | 0 | 1 |
| 99ea1419 | `sim --explore`, 1,000 seeds from 121000000 in four ranges, half with `--unlisted` | 0 | 2 |
| 8f2e4216 | `sim --explore --seed 122000000`, about 370 seeds with `--unlisted` and as many without | 0 | 2 |

The first two ran before [the cure for a lasting overload](../bugs/lasting-overload.md). Seed 92320108 fails on [three relays](../bugs/three-relays.md).
