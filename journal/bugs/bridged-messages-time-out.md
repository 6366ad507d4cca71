# Behind bridges, ordinary messages time out while another bridge works

    Status: open
    Test: verify/promises/router/record bridges bridged-restarts

Every failure is explicit, so promise 1 holds. R13, R14 and R53 do not, and so R65 does not.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at 8909c2be, seed 27011, once. The machine was short of CPU, though the checker stalled for only 3 s in `bridges`, and R13 was kept in all 18 plans without bridges.

| | `bridges` | `bridged-restarts` |
| --- | --- | --- |
| healthy messages that failed | 162 of 527 | 39 of 1,505 |
| visits that were reset | 2 of 13 | 2 of 14 |
| the 90th percentile, in the calm at the end | 15.7 s | 38.7 s |

In `bridges`, 125 of the 153 messages that timed out had been sent in the 30 s before the first fault, though their deadlines fell after it. A short message took 1.3 s in the median just before the faults, 20 to 49 s during them, and 17 s some 20 s after the last began.
One router sent about 30 kB a second throughout. Its `link_resends` went from 41 to 2,073 in a minute, and its `uplink_kbit` fell to 209, and was still 465 at the end.

**The cause was not traced.** The low rate looks like [the fault that this plan first found](../decisions/bridges.md), whose cure was checked only on the seed that had shown it.
