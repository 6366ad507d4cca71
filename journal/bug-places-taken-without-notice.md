# A flood can still end some streams before they can pay

    Findings: new
    Status: open
    Test: SharedMemoryTest, PlaceRenewalTest

A flood of streams can end an honest one, with `peer_full`, if that has just begun a long transfer. With `--max-addresses 0` or `--public-location`, a flood at three addresses of one router can also end streams that pause. Both ends are told, and no message is lost without a failure.

**Cause.** [Places are sold](bug-flood-ends-paused-streams.md) with 10 s of notice, but the bound on memory cannot wait. Two things are never refused: the growth of an open stream, and a newcomer at a destination that holds less than its
share of a common pool. When either passes the bound, streams go at once: in the first case those that have grown most, in the second those of the largest destination that paid longest ago.

**What was tried.** [A better ranking](bug-growth-ends-light-streams.md) protects streams that grow less than the flood's. No ranking protects all, since a flood can look like any stream that has not yet paid.

**To try next.** For growth, refuse it: near the bound, a stream that has not paid would reuse its routes and records, and be slow until it has. For a common pool, let the smaller destination ask the larger to send notices, and drop
session inits until there is room. That was not built, because a quiet address would then compete with a flood at its neighbour for each freed place, and needs a reserve and a price of its own.
