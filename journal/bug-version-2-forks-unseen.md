# A spare folder can undo some changes that rosters of version 2 made

    Findings: new
    Status: open
    Test: ForksTest

A spare folder from before the upgrade to rosters of version 3, if it is forced with `--abandon`, can bring back a host that was removed before the upgrade. It can bring back a journalist too, if it had itself signed as high a number by then. Copy the spare anew after upgrading.

**How it showed.** Found by the author of [the cure for unlisted removals](bug-spare-undoes-unlisted-removal.md), by reading. `aRemovalOutlastsACopyThatOutnumberedItUnderVersion2` shows the second case.

**Cause.** Rosters of version 2 do not name their ancestors. That test has the same rosters as `anAncestorOfVersion2RemovesNobody`, where the lower is from before a hiring, so no merge can satisfy both. No fix seems possible, which needs a second reader.

**Not built.** A host's removal could be inferred like a journalist's. But a spare's roster that was never published lacks the hosts that were added later, and whoever had it could then drop them with their mail. A host that comes back can read nothing, and the others warn of the fork.
