# A spare folder's roster that an earlier program signed can undo a removal of version 2

    Findings: new
    Status: open
    Test: ForksTest

A roster of version 2 lists no changes. If one has removed a host or a journalist, a spare folder's roster can still undo that unnoticed, if it has as high a number and an earlier program signed it. So can one of a spare that has forgotten its early rosters, by `adopt`.
A host can also come back, with a warning of the fork, if the folder that removed it last signed with an earlier program. After upgrading, sign and publish a roster, and copy the spare anew.

**How it showed.** Found by the author of [the cure for unlisted removals](bug-spare-undoes-unlisted-removal.md), by reading. A tester then showed it on real processes: the removed host got the next tip, even after `adopt`.
What remains is known by reading, and `norThroughAHigherRosterThatAnEarlierProgramSigned` shows it.

**Mended.** [Journalists stay removed](bug-version-2-hirings-unlisted.md), if the spare still has the rosters from their hiring on. [So do the first hosts](bug-version-2-first-host-outnumbered.md), if it still has roster 1.
[So does any host](bug-version-2-lower-spare-adds-host.md), once the folder that removed it has signed again. If that folder is lost, [an added host stays, but does not count](bug-version-2-added-host-counts.md).
On real processes, inferring the removal of first hosts once [put several removals into one roster](bug-adopt-removes-hosts-at-once.md).

**What remains.** All but one of those cures need the spare's roster to say since when it has named each host and journalist. Without that, the lower roster has the same bytes as one of its ancestors might, and no merge can tell them apart.
`--abandon` and `--force` refuse a roster that could say so and does not. But an earlier program may have published it already, and a plain `publish` gives it to a removed host that was cut off and has not restarted.

A doubted host is still sent the sealed mail until it is replaced, and a removed host that forwards its mail counts it as a holder, as `norIsItForTheMailOfAHostThatHasLeft` shows. `aHostThatVersion2RemovedStaysRemovedByALaterCopy` shows that it stays, and cannot pass beside its twin.

**Left to try.** A plain `publish` could refuse such a roster too, while any host is silent. The test would then have to publish it. That does nothing for a roster which is out already.
