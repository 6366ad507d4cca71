# When the whole network's time goes back, an address is lost for a minute

    Findings: new
    Status: open
    Test: ClocksGoBackTest

If the clocks of most routers are set back together, an address that stays online may not be found for a minute. Lookups time out, and for the last few seconds they wrongly say `not_found`.

**How it showed.** R36, R13, R53 and R54, in [the plan](promise-checks.md) `all-clocks` on seed 8105. Every clock went back by an hour. Lookups of one of six addresses timed out for 54 s, and said `not_found` for 6 s more.
87 ordinary messages failed with that reason, while the router's `status` said that the destination was ready.

**Cause.** That destination's leases had not changed, so it renewed the same version, with an earlier time. `LeaseRecordStore.put` answers `STORED`, but keeps the renewal that is dated later.
That one is now in the future, so it is not fresh, and is never served. After 60 s it is forgotten with no trace, and the replicas deny the address until its next renewal. A new version gets past this.

**To try.** In `put`, let a fresh renewal replace a held one of the same version that is not fresh. The test passes with that; nothing else was run.

The same record shows two more effects, which break no rule. `Publisher.announce` waits for the clock to pass the version, so no `published` event came after the step. And the leases' `expires_at` stayed an hour too late.
