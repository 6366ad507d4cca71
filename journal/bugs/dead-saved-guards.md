# Dead saved guards stopped a router for ten minutes at each start

    Findings: F1
    Status: fixed
    Test: OldDiskTest, SavedGuardsTest, SavedPeersTest

**How it showed.** A router whose 24 saved guards had all left had no tunnel for 606 s. A desk gives up after 45 s, saved nothing, and began again at its next try.

**Cause.** A member of a full sample was exchanged only after ten minutes down, and ten minutes after the last exchange. Both clocks began anew with the process. And dead guards
never left, so a full sample was the normal state.

**Fix.**
- Each guard's down time, and the time of the next exchange, are saved. One that was down is probed at the start, but not waited for.
- While fewer than two guards are up and other routers answer, eight exchanges may be made ahead of their time. They are a loan, which restarts do not cancel, so whoever controls a line gains no more by causing restarts.
- A guard that has been down for three days leaves when it next fails while others answer.
- A desk that has joined saves its peers even if it gets no tunnel.

**Cost.** Saved peers are version 4; version 3 is converted. Whoever can block a router's guards gets eight more draws, once in 80 minutes.

**Rerun,** on real processes: a testnet of twelve, two hosts, one tip, and a desk whose vault was given 24 dead guards. Before, three tries of `desk list` each failed after 46 s. Now the first takes 26 s and
gets the tip, and the next two take 4 and 5 s. The review's runs of many hours with turnover were not repeated.

**Attacked.** By reading: a loan that is used up, a saved time from a wrong clock, and a line that is blocked between runs. Nothing was found. Saved guards that answer and forward nothing were [a new bug](silent-guards.md).
