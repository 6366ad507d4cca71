# When the whole network's time goes back, an address is lost for a minute

    Findings: new
    Status: fixed
    Test: ClocksGoBackTest, LeaseRecordStoreTest

If the clocks of most routers were set back together, an address that stayed online might not be found for a minute. Lookups timed out, and for the last few seconds they wrongly said `not_found`.

**How it showed.** R36, R13, R53 and R54, in [the plan](../reviews/promise-checks.md) `all-clocks` on seed 8105. Every clock went back by an hour. Lookups of one of six addresses timed out for 54 s, and said `not_found` for 6 s more.
87 ordinary messages failed with that reason, while the router's `status` said that the destination was ready.

**Cause.** That destination's leases had not changed, so it renewed the same version, with an earlier time. `LeaseRecordStore.put` answered `STORED`, but kept the renewal that was dated later.
That one was now in the future, so it was not fresh, and was never served. After 60 s it was forgotten with no trace, and the replicas denied the address until its next renewal.

**Fix.** In `put`, a fresh signature replaces a held one of the same version that is not fresh. Cache nodes keep their copies in the same class, and a reader's cache already had the rule.
A replay gains nothing: a lower version is still *superseded*, a signature from before the step is refused as not fresh, and of two fresh ones the later stays. It costs nothing.

**Rerun.** The tests of floodfills, lookups and clocks. And `all-clocks` on seed 8105, on real processes, which broke no rule: R36 was kept in 7,276 cases.

An owner that restarts after such a step had [another bug](versions-ahead-of-the-clock.md).
