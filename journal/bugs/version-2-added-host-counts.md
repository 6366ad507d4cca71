# A host that version 2 had added and removed gave the second receipt again

    Findings: new
    Status: fixed
    Test: SpareFolderTest

**How it showed.** It was the main part of [what a spare can undo](version-2-forks-unseen.md). A tester showed it on real processes: after the spare was forced, a source was told "Two of the newsroom's servers have confirmed it", and one was the removed host.

**Cause.** Roster 1 names host A. Folder S signs roster 2, which adds B. Folder T is lost, and all that is left of it is its roster 3, of version 2, which names only A.

- In one world T was copied after roster 2, and removed B.
- In the other T was copied before, and renewed twice. B has been confirming mail since.

Roster 3 has the same bytes in both, and so has all of S. No rule can tell which world it is in, so the merge kept B.

**Fix.** Keep B, and do not rely on it. A folder lists since when it has named each host of version 2, so that roster 3 is seen to be a fork, however high S is. The merge then marks B as *doubted*.
It is asked, written to and copied from as before, but its receipt is not one of the two. `adopt` keeps the doubt, and it and the hosts ask for B to be replaced. `publish` then copies its mail first, as usual.
If T is not lost, [it lists the removal](version-2-lower-spare-adds-host.md), and there is no doubt.

**Options that lost.**

- *Removing B,* as is done for a journalist. It would forward its mail. But the key of a host that T added and never published holds such a roster, and that host could make itself the only one.
- *Letting `adopt` remove B.* The same, once the operator has followed the advice.
- *Having a forced `publish` refuse what it cannot compare.* A plain `publish` succeeds too if B was only cut off. And the way out of the refusal would be `add-host`, whose key carries the spare's roster to B.

**Cost.** In the second world a good host must be replaced. Until then a newsroom of two hosts has every letter confirmed by one, as if the other were down. That needs both copies to have signed under version 2.
The second world is the likelier: in 500 random histories of two such folders, 77 good hosts were doubted, and one that had been removed. In the first world, [B is still sent mail](version-2-forks-unseen.md) until it is replaced.

**Rerun.** Three tests, which fail without the cure, and the case on real processes: with host 2 down, the source was told of one server.

**Attacked.** By its author: in those 500 histories the spare had always signed after the upgrade. No removed host counted, before or after `adopt`, unless all had been removed. No ancestor became a fork, and no step of `adopt` removed two hosts.
Before these two cures a removed host counted after 14 of the merges.

A second reader found on real processes that [`adopt` raised no doubt unless the hosts had already merged the two rosters](adopt-forgets-to-doubt.md). The other rules of the merge were only read.
[`publish` and a removed host did not ask about doubts either](doubted-host-takes-over.md). Both are mended.
