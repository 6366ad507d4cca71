# A host with an old disk can release a held-back tip to a removed journalist

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

If a host comes back with a disk from before a journalist and another host were removed, and that removed host answers while the present ones are down, the removed journalist can fetch a tip that was sent meanwhile. The source was warned that the list
could name someone who has left, unless the removed host answered them too.

This is S31 of [the review](../reviews/internal-reviews.md). `aRemovedHostCannotReleaseAProvisionalTipToThem` shows it.

**Why no fix is possible.** The restored host, the source and the removed host all hold a roster that is validly signed and in date, and every host that it names has answered. That is exactly what they would see if nothing had been changed, so no rule at
any of them can refuse the one and allow the other. A fix would need something that survives the disk.

**What was done.** An invitation now names its roster, so a source who has a newer one sends nothing. A shorter `renew --days` shortens the exposure.

**Rejected on paper.** Holding the tip until every other host's log has been read helps only if the old roster has a third, honest host, and then withholds mail for as long as that is down. **What could lessen it:** give the operator a way to put the newest roster
beside the host's key, outside its backups, as a floor.

**Attacked.** A second reader agrees. The one rule that tells the two cases apart is to hold the tip until a roster has been signed after it. But a roster lasts 35 days and a tip 30, so that loses confirmed mail. And a source
who writes after the removed host has answered sends an ordinary tip, which nothing holds back. A floor beside the key goes back with the rest of a restored machine.

**Attacked.** A third reader asked whether [a roster's list of changes](spare-removal-undoes-another.md) helps. It does not: only later rosters list the two removals, and none of the three parties has one.

**Cure.** The proof needs a restored host that takes the removed one's word. On [the store](../decisions/newsroom-clients-on-the-store.md) it waits for both other seats, and the third knows of the replacement. Until then it lists no provisional tip,
and no desk reads unless a host serves. The test tells the story with three hosts, and passes.

**What remains** takes two faults: the old disk, and a second host that is hostile or knows of neither removal. A replaced host that never heard of it, and has not restarted, still serves. Beside the old disk it can take a tip
that is sealed to the removed journalist, and list it to them. The source is warned first that the list could name someone who has left.
