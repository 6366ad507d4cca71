# A desk is warned of a loss that did not happen

    Findings: new
    Status: fixed
    Test: LossWarningTest.aBreakThatAWrongClockDatedAheadIsToldOfOnceAndHidesNoLaterOne
    Found by: a model checking the project, on the way to 3fd9f7bd

Five of 1,500 new seeds break `REASON`: a journalist "is warned of a loss, though at most one host has had a break". They are 9700335, 9700342, 9700357, 9700819 and 9701372. No other rule was reported.

The ends of the first and the fourth were read. There, sources are warned too, of a break that is dated weeks or a year ahead. So a wrong clock is probably involved.

The first also fails on code from before the new catching up.

**Traced.** In all five the hosts' network time was days ahead for a while, and a break from then keeps that date. A desk remembered only the present, so it gave the same warning again at every check.
It now remembers a date that two hosts agree on, and warns of any other. That cures the first four (`aBreakThatAWrongClockDatedAheadIsToldOfOnce`).

**9701372 still fails.** It also has a lying host, and the date that is told changes with which hosts answer. The warning says only that mail may have been lost, so it errs on the safe side.

**That cure and its test were taken back,** so all five seeds fail. A second reader showed that the remembered date could hide a real break, once that date had passed.

## Fixed

The desk remembers the *runs* that told of a date ahead, and not the date. A run's `unbroken_since` never changes, so what it says again is no news. A real loss begins new runs at two hosts, so it cannot be hidden, even if they come to inherit the very same date.
If two hosts restart one after the other before that date, the desk is warned once more.

The five seeds pass, though other changes have altered their histories too.

Of 600 new seeds, 5200029, 5200186 and 5200288 break `REASON` in another way, with the desk as it was before this fix too. In each a lying host denies a real break at one check, and admits it at a later one, so a true warning comes late.
All three pass if the liar leaves `unbroken_since` alone. [That is settled apart](liar-delays-a-warning.md).
