# Refusals and junk drove a router to new guards

    Findings: V5
    Status: fixed
    Test: HerdingTest, GuardSetTest

This also covers findings 11 and S28 of journal/reviews/internal-reviews.md.

**How it showed.** With sixty honest relays full and three hostile ones accepting, 11 of 20 sources had a tunnel of three hostile hops within 45 s. They tried up to 18 guards.

**Causes.** A guard that refused was passed over, and another drawn. Relays that refused were also left out when the roles were placed, which moved the bounds past the guards. On any router but a source's,
a flood did the same by asking for more and larger tunnels. And the second draw, after a provisional list, dropped saved guards.

**Fix.** The first four live guards hold their places, whatever they refuse or cannot carry. A router that is not a source or a desk tries two more while none of the four is usable. Refusals move no bound. Load brings in
more guards only up to `--max-guards`, which is 4. The second draw drops only floodfills that were drawn from the provisional list in this run.

So that four guards which answer but never relay cannot lock a desk out, one that has refused every build for a day loses its place. That time is saved.

A guard that is distrusted, because its tunnels carried nothing, now keeps its place too. Hostile hops could then silence the honest guards and leave only their own: `PathAttackTest` gave 8.5% of tunnels with both
ends hostile, against a limit of 8%. So at most one is distrusted at a time.

**Cost.** That attacker, with a fifth of the relays, holds both ends of 7.5% of tunnels, where it held about 6.8%. A router whose guards are all full waits for them. A very popular address must set `--max-guards`, or has only four lines to receive on; the lab sets it for hot destinations.

**What is left.** A source whose first draw has a hostile guard is still caught when only hostile relays have room, and each new start is a new draw.

**Rerun.** The review's test, in virtual time. Not run on real processes. `GuardSetTest`'s case for a fifth guard asserted the old rule, and now asserts that there is none.

**Attacked.** The cure brought three bugs, all now mended: [four guards that forward nothing](silent-guards.md) stopped a router for good, [a new network formed slowly](slow-forming.md), and [a popular destination collapsed again](collapse-on-narrow-gateways.md) behind four narrow ones. Two or three silent guards do no such harm, since the others are still tried.
"For a day" meant [two failures a day apart](guard-unseated-by-two-failures.md). Whoever fills the relays at each of a desk's visits still gets a draw for each guard a day, where the scenarios' turnover gives it fourteen.
