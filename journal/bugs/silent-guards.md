# Four guards that forwarded nothing stopped a router for good

    Findings: new
    Status: fixed
    Test: SilentGuardsTest, GuardSetTest

**How it showed.** Among 132 relays, a router's four guards accepted every build and dropped every cell. After a restart its destination tried 120 paths in 45 s, all through those four, and was never ready. At `557cbaf4` it was ready in time, through a fifth guard.

**Cause.** [The cure for herding](herding-to-new-guards.md). Reserves were tried only while no guard was usable, and at most one guard is distrusted at a time, so three were always usable. The limit of a day counted only refusals, and each accepted build reset it.

The first test, among 48 relays, passed without a cure. There the far ends that were blamed probably moved the roles past a guard.

**Fix.** A guard is silent for ten minutes when its last three tunnels carried nothing. While all that are usable are silent, the two reserves are tried. The day now counts silent tunnels too, and only a tunnel that works ends it.

**Cost.** Whoever can silence all four guards gets the two draws that refusals already gave. `PathAttackTest`'s share of both ends is 7.3% with 10,000 routers, against its limit of 8%. A source has no reserves, and must start again. [Nor had a desk](desk-without-reserves.md).

**Rerun,** in virtual time only.

**Attacked.** By reading only. The "day" needs only two failures, a day apart, with no working tunnel between them, and a silent tunnel may be another hop's fault. So a desk that is closed after one such tunnel gives up that guard
at its first failure on a later day. That is within the four draws a day that `Guard` allows, but is much easier to cause than a day of silence. That is [mended](guard-unseated-by-two-failures.md).
