# A stuck message did not look its peer up every five seconds

    Findings: new
    Status: fixed
    Test: RestingLeasesTest

**How it showed.** The first test of [bug 18](../measurements/sim-fault-search.md)'s cure failed, and gave nearly the same times with the cure taken out. With all of a peer's leases backed off, lookups were up to 8.4 s apart.

**Cause.** The rule had no timer. It was looked at only when something else woke the sender, and that was usually the end of the backoff.

**Fix.** The sender also wakes when the lookup is due.

**Cost.** A stream whose peer is away makes a few more lookups, as [the protocol](../../docs/protocol/streams.md) always said. The retry budget still limits them.

**Rerun.** The test, on seeds 0 to 19. Seed 8105, which first showed bug 18, has long been drawn again.

**Attacked.** By reading only. A lookup that is due but already requested sets no timer in the past, so the sender does not spin.
