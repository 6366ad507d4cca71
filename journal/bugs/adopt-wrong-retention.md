# `adopt` could sign a retention that neither folder had

    Findings: new
    Status: fixed
    Test: SpareFolderTest

**How it showed.** In an attack on [the rebase](dropped-roster-returns.md). A spare folder sets the retention to 3 days by mistake, and back to 30. The hosts have 30 too. After `adopt` it was 3,
and a tip with two receipts was gone before the desk looked. In the other direction, a folder that had raised it to 90 days and renewed since stopped looking for that mail too early.

**Cause.** The shorter retention was taken at each of the folder's rosters in turn, so the shortest that it ever had won. Renewals change nothing that is listed, so they were skipped, and their dates with them.

**Fix.** The retention and the former one come from the two newest rosters alone, as they do when hosts merge a fork.

**Cost.** None.

**Rerun.** Two tests, which failed before. Not on real processes.
