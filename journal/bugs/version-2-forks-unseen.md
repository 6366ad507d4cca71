# A spare folder's roster that an earlier program signed can undo a removal of version 2

    Findings: new
    Status: fixed
    Test: MigrationTest

A roster of version 2 lists no changes. If one has removed a host or a journalist, a spare folder's roster can still undo that unnoticed, if it has as high a number, an earlier program signed it, and it reaches the hosts. So can one of a spare whose early rosters an earlier `adopt` has forgotten.
After upgrading, sign and publish a roster, and copy the spare anew.

**How it showed.** Found by the author of [the cure for unlisted removals](spare-undoes-unlisted-removal.md), by reading. A tester then showed it on real processes: the removed host got the next tip, even after `adopt`.

**Mended.** [Journalists stay removed](version-2-hirings-unlisted.md), if the spare still has the rosters from their hiring on. [So do the first hosts](version-2-first-host-outnumbered.md), if it still has roster 1.
[So does any host](version-2-lower-spare-adds-host.md), once the folder that removed it has signed again. If that folder is lost, [an added host stays, but does not count](version-2-added-host-counts.md), [whichever roster is the higher](adopt-forgets-to-doubt.md), and [mail is not left to it](doubted-host-takes-over.md).
On real processes, inferring the removal of first hosts once [put several removals into one roster](adopt-removes-hosts-at-once.md).

Most of those cures need the spare's roster to say since when it has named each host and journalist. `--abandon` and `--force` refuse a roster that could say so and does not. A plain `publish` used to give it to a removed host that was cut off and had not restarted.
It now refuses it while any host of the roster in use is silent, and does not use it as a step. `SpareFolderTest` has two tests of that, which fail without it, and it held on real processes. The cost is one `renew` after the upgrade, if a host is down.

## What remains

Each argument gives two histories in which everyone who is left holds the same bytes, and in which the right answers differ. Any rule gives both the same answer, and so is wrong in one. A second reader agrees with the second, and with the first only in part.

**1. A higher roster that does not say since when it has named X**, who is a host or a journalist. Hosts hold roster 3, without X, and roster 4, with X. Both are of version 2, and no folder is at hand.

- In one history a single folder signed roster 3, and then added X in roster 4. X must stay, and count.
- In the other, roster 2 added X, one copy removed X in roster 3, and the other renewed twice. X must go.

Version 2 signs no predecessor, and no host or desk of that time kept the rosters that it had replaced. So the two differ only in the folders. The first history is that of every newsroom that ever added anyone, and anyone who has kept its roster 3 can show it.
A rule that removes or doubts X therefore lets a stranger do that to every such newsroom. Only a new signature from a folder can help, which is the `renew` above. `norThroughAHigherRosterThatAnEarlierProgramSigned` shows it.
It is the same for a folder that has forgotten its early rosters: it no longer has what it would need to sign.

**2. A doubted host stays in the roster.** The spare does say that it has named host B since roster 2. The other copy is lost, and its roster 3 lacks B.

- In one history that copy was made after roster 2, and removed B.
- In the other it was made before, and renewed twice. B has been confirming mail since, and may have the last copy of some.

Roster 3 and all of the spare are the same in both. `aHostThatVersion2RemovedStaysRemovedByALaterCopy` and `aHostThatVersion2AddedOutlastsACopyThatOnlyRenewed` have the same input and opposite results, so both cannot pass.
The operator may know which it was, and is asked to replace B.

**The second reader.** The two histories of case 1 do leave the same bytes. But there is an answer that is wrong in neither: to doubt X, or to seal nothing, for as long as the highest roster does not say since when it has named X.
That costs a working newsroom until its root key has signed once, and a stranger could do no harm after that. So case 1 is impossible only if an upgraded newsroom must work without a `renew`, which is a choice.
That wider rule was not built. It would close every newsroom that has only such rosters, to guard those in which two folders had signed under version 2, and those rosters go out of date by themselves.
Case 2 holds as it stands: the two tests merge the same bytes. With the choices below, that leaves this bug open.

**An attempt at case 1, which was withdrawn.** `UnlistedChanges` was made to doubt each host that a lower roster lacks, if the higher one lists nothing. The expected failure then passed, and so did the other tests of `ForksTest` and `SpareFolderTest`.
But that test's two rosters are also those of the first history. So in a newsroom that has simply added a host, that host's receipts stop counting, and its replacement is asked for, wherever the older roster meets the newer: at a desk that was away, or at a stranger's wish.
And it cures only the half about hosts. A journalist cannot be doubted: they are sent tips or they are not, and each is wrong in one history. Case 2 was not tried, since its two tests contradict each other.

## What remains by choice

Neither of these is shown to be impossible.

- Until it is replaced, a doubted host is still sent the sealed mail, which it cannot open. It could be only read from. But the second history is far the likelier, and a newsroom of two hosts would then keep one copy of each tip in fact, and not only by the count.
- A plain `publish` still gives out a roster of case 1 if every host that it can find answers, and none knows of the other copy's roster. That takes all of them to have been abandoned unawares, or to have gone back to old disks.
  It could refuse always. Then an upgraded only host could not be read until the root key had been fetched, and an `adopt` could need a `renew` too. An earlier program, or a host key that one made, can put the roster out anyway.

**Attacked.** On real processes, `publish` refused a roster of version 2 while a host was down, and succeeded after `renew`. Its steps, and a full list of changes, were only read. Nothing new was found.
In 700 random histories a removed host counted after a merge only where neither folder had signed since the upgrade, which is case 1.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md), no roster of an earlier version is believed. That is the second reader's wider rule: the root key must sign once. `publish` accepts only a migration of the very roster that the hosts have, whose list a person has seen, and a spare that is migrated later brings nobody back:
`aRemovalOutlastsACopyThatOutnumberedItUnderVersion2`, `norThroughAHigherRosterThatAnEarlierProgramSigned`. If the wrong roster had won before the upgrade, `migrate` still dismisses whoever its own folder had removed.
