# A spare stick's removal of one journalist could bring back another

    Findings: new
    Status: fixed
    Test: SpareFolderTest, RosterTest

**How it showed.** It was left by [the cure for `publish`](publish.md). The folder and host 1's disk are copied, and both hosts confirm Ben's removal.
Host 2 stops, and host 1 returns on the old disk. The spare is renewed, removes Cy, and is published. Once host 2 was back, the roster had Ada and Ben.
That broke T13, T33 and T36 of [the promises](../../verify/promises/promises-newsroom.md).

**Cause.** `publish` needed no conclusive view for a removal. The stale host did not know of the other folder's roster, and the higher number won when the hosts met.

**Fix.** `publish` [now refuses](publish-through-stale-hosts.md). But a removal may be urgent, so `--abandon` must be safe too. A roster now lists the removals and added hosts that led to it. If the winner has missed any,
the roster that has them is kept beside it as a [fork](../../docs/protocol/newsroom.md#the-newsroom), and they hold for hosts, desks and sources alike. So in the case above both Ben and Cy are out as soon as host 2 is back.
Hosts warn their operators, `publish` refuses, and `adopt` ends the fork. Two rosters of one number are now ordered by their signatures; before, the hosts never agreed.

**Options that lost.** A roster could name its ancestors, and a host refuse any other. But the stale host has taken the fork by then, so the hosts would stay split, and a source who reached that one would seal to Ben.
A key that is removed for ever is simpler, but then a mistaken removal costs a desk.

**Cost.** Rosters have version 3, and grow by 45 bytes for each change, up to 128. They show when each was signed. Version 2 is read as it is, and protects no removal that it made. Older programs cannot read version 3, whether from a host or on a disk that this one has used.
Until a host or desk that remembers is back, a forced spare does name Ben; the refusal says so. A journalist whom only the losing fork has added must be added again.

**Rerun.** The case in `PublicationTest`, with and without the flag, and on real processes as `the_spare_stick_is_forced_on_an_old_disk`.

**Attacked.** By reading, merging gives the same in any order, a replayed removal does not undo a later hiring, and a fork's removal is forgotten only once the winner has made 128 changes since.
But forks brought [a new bug](dropped-roster-returns.md), and [did not notice hirings or retention](fork-drops-retention.md). Both are mended.
On real processes, a newsroom that `550eb3a8` had made, with an added host, a removal and mail, was upgraded: all was read, its old spare was refused and adopted, and a journalist and a host were removed.
