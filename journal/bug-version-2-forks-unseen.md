# A spare folder can undo some changes that rosters of version 2 made

    Findings: new
    Status: open
    Test: ForksTest

A spare folder from before the upgrade to rosters of version 3, if it is forced with `--abandon`, can bring back a host that was removed before the upgrade. The hosts warn. `adopt` removes one of the first hosts again, but one that was added later must be removed by hand.
It can bring back a journalist too, if it had itself signed as high a number by then. Copy the spare anew after upgrading.

**How it showed.** Found by the author of [the cure for unlisted removals](bug-spare-undoes-unlisted-removal.md), by reading. A tester then showed the first case on real processes: the removed host got the next tip, even after `adopt`.
`aHostThatVersion2Removed…` and `aRemovalOutlastsACopyThatOutnumberedItUnderVersion2` show the two cases.

**Cause.** Rosters of version 2 do not name their ancestors. Each of those tests has a twin with the same two rosters, and the opposite right answer. So no merge of those rosters can satisfy both.

**Partly mended.** Every copy began with roster 1, so a roster that lacks one of its hosts has removed it. The merge infers that if the winner lists all changes since roster 1, and `adopt` does if its folder still has that roster.
Both have a test that failed before, and held on real processes after an upgrade.

**Attacked.** A tester found, by reading, no roster from which a removal is inferred that nobody signed. On real processes, [`adopt` put several removals into one roster](bug-adopt-removes-hosts-at-once.md).

**Not built.** Inferring every host's removal. A spare's roster that was never published lacks the hosts that were added later, and whoever had it could then drop them with their mail. A host that comes back can read nothing.

**To try.** The second reader does not agree that no fix is possible. The twins show it only for the rosters as they are now signed. The folder keeps its earlier rosters, so its next one could name its ancestors of version 2, and the first hosts.
Any other roster of version 2 would then be a fork. That is one more format, and it would not tell whether a later host was removed or never known.
