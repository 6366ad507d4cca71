# A host with an old disk can release a held-back tip to a removed journalist

    Findings: new
    Status: open
    Test: RemovedJournalistTest

If a host comes back with a disk from before a journalist and another host were removed, and that removed host answers while the present ones are down, the removed journalist can fetch a tip that was sent meanwhile. The source was warned that the list
could name someone who has left, unless the removed host answered them too.

This is S31 of [the review](../docs/review.md). `aRemovedHostCannotReleaseAProvisionalTipToThem` shows it.

**Why it is open.** The restored host, the source and the removed host all hold a roster that is validly signed and in date, and every host that it names has answered. That is exactly what they would see if nothing had been changed, so no rule at
any of them can refuse the one and allow the other. I believe that no fix is possible without something that survives the disk.

**What was done.** An invitation now names its roster, so a source who has a newer one sends nothing. A shorter `renew --days` shortens the exposure.

**Rejected on paper.** Holding the tip until every other host's log has been read helps only if the old roster has a third, honest host, and then withholds mail for as long as that is down. **To try next:** give the operator a way to put the newest roster
beside the host's key, outside its backups, as a floor.
