# A host that came back full of acknowledged mail never caught up

    Findings: new
    Status: fixed
    Test: FullHostTest
    Found by: a model testing stored mail, at ca6302b1

**How it showed.** While one of three equal hosts was off, its 6,000 messages were read, and 35 MB of new mail came. It came back, filled its disk, and stayed `catching_up`.

**Cause.** The first record without room ended each pass, and each pass began with the first range. So the tombstones in later ranges never came.

**Fix.** After a refusal the pass goes on, and fetches only records that may replace another. Floors, like tombstones, no longer count against the quota of copies.

**What it costs.** A host that stays full lists the ranges that differ once a minute. Fetching all tombstones first would have cost every restart a second listing.
