# After a stall, a source could call although a far end had seen it start

    Findings: new
    Status: fixed
    Test: RelayRolesTest

**How it showed.** Found by the whole check, on a busy machine: `ClientRouterTest` once got through where it expects "no safe way". Its five relays are real routers in one process. Repeated 80 times beside a build, the call went ahead in 8, and in none of about 300 more runs.
With the process stopped for up to 3 s every few seconds, it went ahead in 4 of 72.

**Cause.** A source refuses to call if someone who saw it start may be anyone's far end. That was judged among the relays that seem to work. A stall of its own makes some seem dead, which can raise the bound above a card that it has dialled, while a host still uses that card as a far end.
That step is by reading; the runs showed only that no witness counted as a far end. The first guess, that the table of floodfills was still empty, was wrong.

**Fix.** For a source or a desk, a relay is also a possible far end if it would be one with every listed relay working. `aFarEndStaysPossibleThoughTheLowerHalfOnlySeemsDead` fails with the old rule. Under the same stops, no call went ahead in 144 runs. `ClientRouterTest` is unchanged.

**Cost.** If relays really have died, mostly in the lower positions, a source whose witness was a far end before is refused until the dead leave its list. Its guards are not affected while half of the relays work. How often that happens was not measured.
