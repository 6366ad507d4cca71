# The fault search, with a judge of `not_found`

2027-01-10. Simulated, with `sim --explore` and new seeds. Every seed was judged by all checks, [`absence`](../bugs/unlisted-address-is-not-found.md#the-judge) among them.

| commit | options | first seed | seeds | failed |
| --- | --- | --- | --- | --- |
| 1e5d5479 | `--unlisted` | 930011 | 120 | 0 |
| 1645b544 | `--unlisted` | the same | 120 | 0 |
| 363b3795 | none | 940001 | 150 | 0, and 1 counted apart |
| 363b3795 | `--unlisted` | 950001 | 150 | 2, and 1 counted apart |
| 10621445 | `--loads` | 960001 | 60 | 0 |
| 10621445 | `--unlisted` | 970001 | 142, when it was stopped | 1 |
| 10621445 | none | 980001 | 200 | 1 |

No restart missed its 45 s. The second row is the first with [traces saved over a restart](../bugs/floodfill-links-address-and-record.md#pairs-after-restarts). In both, no restart took 20 s, and each step's median was the same.

Each failure was traced, and all four belong to two open bugs.

| seed | what the judge found | why |
| --- | --- | --- |
| 950071 | two false `not_found` | Full relays. No renewal got through for 27 s, [across midnight](../bugs/unrenewed-address-is-not-found.md) |
| 980142 | one false `not_found` | Full relays. The lookup took 52 s, and by its end the owner had had [no renewal acknowledged](../bugs/unrenewed-address-is-not-found.md) for 66 s |
| 950107 | a record beside a link | [An old disk](../bugs/floodfill-links-address-and-record.md#pairs-after-restarts) lacked a holder |
| 970038, `--redrawn 1` | a record beside a backup | After a lost disk, [a former holder was not heard](../bugs/floodfill-links-address-and-record.md#what-is-left), and became a replica 66 s after the start |

`--slots`, `--ranges` and `--calm` were not run. Nor were these seeds run again after the last changes to publishing at midnight and to the saved traces.
