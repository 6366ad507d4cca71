# Two stories fail the newsroom's search

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest

**How it showed.** Found by `lab newsroom --seed 12500000`, among 6,000 simulated stories. Both also fail at 99ea1419. The search reports no other fault in either.

- **12501927.** Both remaining hosts go back to disks from before a third was removed. A desk is then told that they cannot yet tell whether they are up to date, with no fault under way, until a later roster is published.
- **12505296.** A newsroom is down to one host, which restarts. A source is warned of a loss, "though at most one host has had a break".

**Before the store.** Neither was traced. They resemble [an only host's wait](only-host-waits-for-a-person.md) and its inability to show that its disk is not an old one, so the judge may be asking too much.

**Cure.** [The store](../decisions/one-replicated-store.md). Hosts are now replaced in their seats, so there is no removal to forget, and a newcomer tells the others of its own seating. A newsroom never has one host.
Both seeds pass. They draw the same steps, but a step that removed a host now replaces it, so they are not the same histories.

**Traced, and shown.** [A second reader](../reviews/second-reading-of-the-store.md) found that no proof. So both were shrunk at `179b17f6`, where they still fail.

- In the first, the two old disks named a host that had been switched off, and waited for it. The roster that would have ended the wait could not be published until they gave up, after two and a half minutes.
- In the second, a removal failed on a wrong clock, and the next roster left only one host. Its one power cut then looked like the loss of every disk.

The shrunk steps are now `aDeskReadsAfterTwoHostsHaveGoneBackToBeforeTheThirdWasReplaced` and `aFailedChangeOfHostsAndOnePowerCutWarnNobodyOfALoss`, with that class's line and retention. The desk reads 14 s after the disks go back, and nobody is warned in the second.
