# A revoked reader is told `no_capacity` in place of `not_found`

    Findings: new
    Status: open
    Test: verify/harness/run slots kills lines
    Found by: a model that wrote none of the product, in the last check of 025a539f

R78 says that anyone but an invited reader gets `not_found`. A revoked reader kept opening streams, and most failed so. But some were refused with `no_capacity`, after 30 s:
six in `kills` with seed 896042, and 14 in `lines` with seed 896043. Only that reader's sends were refused so, and it reached nothing. Earlier checks kept the row in both plans.

**It has not been traced.** In both runs a slot was cut off during the wait, but in `lines` some of the streams began before the cut. The cores were 89% busy.
A guess: a message now waits 52 s for a missing record, so the reader's streams pile up, and later ones wait in vain for admission. Its lookups still said `not_found`.

No test is expected to fail for it yet.
