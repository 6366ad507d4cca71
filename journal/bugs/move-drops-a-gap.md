# A move to hosts drops the gap that a salvage has left

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveKeepsTheGapThatASalvageHasLeft
    Found by: a model reading b664abbb

**How it showed.** A file lost a parcel, was salvaged, and moved before it was read. The message behind the lost one had no `gap`.

**Cause.** A move links each parcel to the last that it has brought of that stream.

**Cure.** If the file's predecessor is neither stored nor acknowledged, the moved parcel names one that does not exist.

**What it costs.** That stream waits until all three hosts have said so.
