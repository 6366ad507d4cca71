# A spare folder can undo a host's removal that a roster of version 2 made

    Findings: new
    Status: open
    Test: ForksTest

A spare folder from before the upgrade to rosters of version 3, if it is forced with `--abandon`, can bring back a host that was both added and removed before the upgrade. `adopt` removes it again if it is run in the folder that removed it. Otherwise remove it by hand.
The hosts warn of the fork, unless the spare had itself signed as high a number before the upgrade. A host that comes back can read nothing, but its receipts count. Copy the spare anew after upgrading.

**How it showed.** Found by the author of [the cure for unlisted removals](bug-spare-undoes-unlisted-removal.md), by reading. A tester then showed it on real processes: the removed host got the next tip, even after `adopt`. `aHostThatVersion2RemovedStaysRemovedByALaterCopy` shows it.

**Mended.** [Journalists stay removed](bug-version-2-hirings-unlisted.md), if the spare still has the rosters from their hiring on. [So do the first hosts](bug-version-2-first-host-outnumbered.md), if it still has roster 1.
On real processes, inferring their removal once [put several removals into one roster](bug-adopt-removes-hosts-at-once.md).

**Why its author thinks that no fix is possible for a host that was added later.** Roster 1 names host A. Folder S signs roster 2, which adds B. Folder T is lost, and all that is left of it is its roster 3, of version 2, which names only A.

- In one world T was copied after roster 2, and removed B.
- In the other T was copied before, and renewed twice. B has been confirming mail since.

Roster 3 has the same bytes in both, and so has all of S, including whatever it signs about its ancestors. Only T knew the difference. B must go in the first world and stay in the second, so every rule is wrong in one.
For a journalist the doubt is settled by removal, which loses nothing. For a host neither side is safe: whoever had a roster that was never published could drop the hosts that were added later, and leave only their own.
Refusing does not help either, since a forced `publish` has not seen roster 3, and hosts that refused to merge it would keep B.

**The second reader agrees that no rule can tell which world it is in, but not that no fix is possible.** The argument leaves out a third course, which is to keep B and not to rely on it. In the first world the wrong answer is "two servers have confirmed it", when one of them is B.

**Left to try.** While such a fork stands, ask B and copy from it, but leave its receipts out of the count. Then `adopt` must settle the doubt, by asking, or by removing B once its mail is copied. In the second world that costs a good host, and no mail.
To notice the fork at all, a spare that has outnumbered it must list since when it has named B. It was not built: a desk gives up on some replies that have too few receipts, which needs care, and `adoptRemovesAFirstHostThatVersion2RemovedButNoneThatItAdded` requires the opposite of `adopt`.
The test above cannot pass beside its twin, and would have to count receipts instead.
