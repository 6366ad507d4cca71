# A spare folder can undo a host's removal that a roster of version 2 made

    Findings: new
    Status: open
    Test: ForksTest

A spare folder from before the upgrade to rosters of version 3, if it is forced with `--abandon`, can bring back a host that was removed before the upgrade. `adopt` removes it again if it was one of the first hosts, or if it is run in the folder that removed it. Otherwise remove it by hand.
The hosts warn of the fork, unless the spare had itself signed as high a number before the upgrade. A host that comes back can read nothing, but its receipts count. Copy the spare anew after upgrading.

**How it showed.** Found by the author of [the cure for unlisted removals](bug-spare-undoes-unlisted-removal.md), by reading. A tester then showed it on real processes: the removed host got the next tip, even after `adopt`. `aHostThatVersion2RemovedStaysRemovedByALaterCopy` shows it.

**Mended.** [Journalists stay removed](bug-version-2-hirings-unlisted.md), if the spare still has the rosters from their hiring on. Every copy began with roster 1, so a roster that lacks one of its hosts has removed it: the merge infers that if the winner lists all changes since roster 1, and `adopt` does if its folder still has that roster.
On real processes, that once [put several removals into one roster](bug-adopt-removes-hosts-at-once.md).

**Why its author thinks that no fix is possible for a host that was added later.** This awaits a second reader. Roster 1 names host A. Folder S signs roster 2, which adds B. Folder T is lost, and all that is left of it is its roster 3, of version 2, which names only A.

- In one world T was copied after roster 2, and removed B.
- In the other T was copied before, and renewed twice. B has been confirming mail since.

Roster 3 has the same bytes in both, and so has all of S, including whatever it signs about its ancestors. Only T knew the difference. B must go in the first world and stay in the second, so every rule is wrong in one.
For a journalist the doubt is settled by removal, which loses nothing. For a host neither side is safe: whoever had a roster that was never published could drop the hosts that were added later, and leave only their own.
Refusing does not help either, since a forced `publish` has not seen roster 3, and hosts that refused to merge it would keep B.

**Left to try.** A *first* host whose removal the spare has outnumbered is not of that kind. Listing the first hosts as additions would make a lower spare bring them back, so it needs a new kind of change, and with it a new version of the roster.
