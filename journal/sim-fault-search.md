# What the fault search has found

`./hollowmere sim --explore --seeds 400`, simulated, on a shared machine. A seed takes about three seconds of one core.

| commit | seeds that fail | promise first broken |
| --- | --- | --- |
| the first that worked | 24 | linkage 10, restart 14 |
| just after the change to eight replicas | 37 | restart 37 |

No seed crashed a router, or broke delivery, freshness or admission first.

- The linkage failures were [one bug](tunnel-one-operator.md).
- At least two restart failures were the lab's: the prober was a floodfill that a `hot_floodfills` event then killed.
  Probers now keep clear of those.
- **The rest are open, and nearly all are congestion.** With every line widened to 100 Mbit/s, for diagnosis only, 35 of the
  37 pass; seeds 65 and 207 do not. With four replicas again, 18 of the 37 pass, though any change moves some seeds. The
  search's networks have a dozen or two relays, many on 1 Mbit/s, and a fault tips them over. In seed 170, at the first
  commit, floodfills were getting over 100 lookups a second for 15 new conversations, and it never recovered.
- Also open, and not diagnosed: `everyday` at 30 routers with `floodfill_share=0.3`, where 30% of the routers come back from
  empty disks at 10, 20, 30 and 40 s, left 11 destinations unreached. Most bootstrap cards name a lost identity by then.
