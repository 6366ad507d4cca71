# Behind bridges, ordinary messages time out while another bridge works

    Findings: K32
    Status: open
    Test: verify/harness/run router bridges bridged-restarts

Every failure is explicit, so promise 1 holds. R13, R14 and R53 do not, and so R65 does not.

**How it showed.** [The check of every promise](../reviews/promise-checks.md), at 8909c2be, seed 27011, once. The machine was short of CPU, though the checker stalled for only 3 s in `bridges`, and R13 was kept in all 18 plans without bridges.

| | `bridges` | `bridged-restarts` |
| --- | --- | --- |
| healthy messages that failed | 162 of 527 | 39 of 1,505 |
| visits that were reset | 2 of 13 | 2 of 14 |
| the 90th percentile, in the calm at the end | 15.7 s | 38.7 s |

In `bridges`, 125 of the 153 messages that timed out had been sent in the 30 s before the first fault, though their deadlines fell after it. A short message took 1.3 s in the median just before the faults, 20 to 49 s during them, and 17 s some 20 s after the last began.
One router sent about 30 kB a second throughout. Its `link_resends` went from 41 to 2,073 in a minute, and its `uplink_kbit` fell to 209, and was still 465 at the end.

It needs a shortage of CPU. The same code and seed kept every promise on three cores, and on half a core 111 of 465 healthy messages failed.

**Three causes are cured**, each with a test in virtual time (`BridgedLinksTest`, `SendWindowTest`).

- [The window](../decisions/bridges.md) was sized by the shortest round trip, 20 ms, while late turns made them 100 to 400. One poor sample then lowered the rate, which shrank the window again. The rate is now the best of several samples, and the round trip that of records which travelled alone.
- A reset connection looked like the death of every guard. Links now wait while their carrier is interrupted.
- When dials were slow, the router left one bridge for the next, and counted the time without a connection against each.

On three cores both plans now keep every promise, on seeds 27011 and 31047. For `bridges` that also took the cure of [another fault](end-of-upload-refused.md), which these runs found.

**What is left.** With 19 JVMs on half a core, the estimate stays above 1,700 kbit/s, but R11, R13 and R14 still break: 69 of 642 healthy messages failed in `bridges`, and 447 of 2,011 in `bridged-restarts`. On one core, with seed 31047, the latter lost 41 of 2,155 before any fault.
Those that were traced waited behind messages of 20 kB or more, in their stream's congestion control. No run without bridges was starved as much, so it is not known whether bridges have a part in it. Nor were the starved runs repeated after the day's later changes.

Two causes that have nothing to do with bridges [were mended later](refusals-without-a-surge.md), and fit what was traced here: late turns narrowed every relay's line, and long messages stalled behind a shut window. The starved runs have not been repeated, so this stays open.

## Starved again

One run each. The harness shared the cores.

| | `bridges` | `bridged-restarts` |
| --- | --- | --- |
| ca6302b1, seed 33001, three cores that tests also used | every row kept | every row kept |
| seed 33003, one core, after the cure for steady readers | R13 kept. R14 broke for 4 messages | R13: 129 of 2,753. Two mailboxes with empty disks took 47 and 48 s |

Those four were accepted just after all bridges had been killed, for 16 s. Other streams got through 18 to 24 s after the bridges' return. A bridge was then paused, and the four failed 9 s later.
They had probably missed that gap in their backoff, which was not traced. No cure was tried. Only the harness shows this bug.
