# An old spare folder that shortens the retention could hide mail early

    Findings: new
    Status: fixed
    Test: SpareFolderTest

**How it showed.** Found by the second reader of the cure for forks. The spare's roster ran out on day 35, and the first folder has renewed it. Two hosts confirm a reply on day 60, for 30 days. The spare sets 7 days, and is forced on a host with an empty disk.
On day 90 the source was shown no reply, though it was stored. A desk erases its keys by the same date.

**Cause.** The former retention was counted from the expiry of the signer's own last roster. A renewal was not a listed change, so the other folder's roster was not kept as [a fork](fork-drops-retention.md).

**Partly mended.** It is counted from the day of signing, if that is later. That covers all mail that exists when the spare signs, and costs nothing while the roster is renewed in time.
`anOldSpareThatShortens…` failed before.

**Mended further.** If the signer's own roster has run out, it is counted from the new roster's expiry, since that can be published until then. `norIfItWasSignedLongBefore…` failed before.
After such a shortening desks keep keys, and sources ask for boxes, by the longer retention for as many more days as the new roster lasts.

**What was left.** The spare shortens while its own roster is in date, or renews the shortened roster later, and is then forced. The signer cannot know whether its shortening was published, so the cure belongs in the merge.

**Fix.** A roster that changes nothing else lists its renewal. So every roster that the winner does not descend from is a fork, and none that it does, with no clock. The former retention covers every fork's mail, and not only that of one which changed the retention.
It also covers a roster whose successor expires sooner, since that may not be published before a shortening is signed. That needed no spare folder.

**Options that lost.** Always counting from the new roster's expiry keeps keys longer after every shortening, and did not cure it. If sources always asked for 90 days of boxes, a host could link visits that far apart.

**Cost.** A sixth kind of change, which earlier programs refuse, and 45 bytes for each renewal. The list of 128 fills sooner, after ten years of monthly renewals, and shows when each was signed.
A forced spare that has missed only a renewal now makes the hosts warn, and needs `adopt`. Renewals that earlier programs signed are not listed.

**Rerun.** `norIfTheShorteningRanOut…` and the three tests after it, which failed before.

**Attacked.** By its author. A fork that only renews does not undo a longer retention, and no roster of a folder's own past becomes a fork, not even a step of `adopt`. Both have tests.

**Attacked again,** by a tester, on real processes with shifted clocks. A reply of day 60 was looked for on day 75, after a spare that had shortened twice was forced, and after a renewal that brought the expiry forward.
Both hid it before the cure, and neither does now. But [earlier programs took a renewed roster for a forgery](renewal-taken-for-forgery.md). A full list of changes was only read.

**Checkers.** Seed 9501102 of the search then failed, and its administrator was changed. A host was added and removed, and both others lost their disks. `publish` rightly refused, and advised `--abandon`, which the administrator now takes there too.
A second reader found that no rule of the judge changed, that `publish` can never succeed in that state without the option, and that 300 seeds count the same before and after.
