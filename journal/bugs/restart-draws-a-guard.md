# A hidden router could draw a new guard as it restarted, though all four of its own answered

    Findings: K89
    Status: fixed
    Test: HiddenServerTest.aRestartDrawsNoGuardWhileTheListsOfRelaysAreStillComing
    Found by: a sweep of seeds, at 7c9feb7a; traced by a model, after bac96f4a

**How it showed.** `soTheyDoIfItsListNamesMostRelays` failed on seed 1: five relays saw the restart. On later code that test passed 300 seeds, so the seed was traced at its own commit.

**Cause.** It was a real leak. In a small network the bound between guards and far ends rests on the lists of relays. A router builds as soon as it has a few lists, and the bound can then lie below a saved guard.
Its place was filled at once, and the newcomer stayed in the sample. Whoever sees a hidden router restart [can match it to its address](few-see-every-restart.md).

**Fix.** For 15 s after a hidden router's start, no place is filled while a saved guard seems out of its role and two others can carry tunnels.

| of nine seeds, each with 32 restarts, those with a new guard | 22 relays | 26 | 32 |
| --- | --- | --- | --- |
| before | 9 | 2 | 2 |
| after | 1 | 0 | 0 |

**Cost.** The first tunnels of such a start share two or three guards.

**Later.** If the first lists left fewer than two guards, one was still drawn, and the test failed on two seeds of eight once other changes had moved its draws. Building through one alone would show it both directions of every call.
So the router now builds nothing in that case until 2.5 s after its start, which promise 4's sum has already.

**What is left.** If the lists take longer, one is still drawn.
