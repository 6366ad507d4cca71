# `adopt` brought back a host that version 2 had added and removed, and it counted

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the second reader of [the cure for such hosts](version-2-added-host-counts.md), on real processes, in both of two runs. Under version 2 a folder added host 3, was copied, and removed the host. The spare then outnumbered it, and was upgraded.
Its `publish` was refused, and advised `adopt`, which named host 3 again, with no doubt. With host 2 down, a source was then told "Two of the newsroom's servers have confirmed it". If the spare's roster was first forced on host 3, `adopt` kept the doubt.

**Cause.** A doubt was inferred only for a host that the winner of a merge names. A host whose addition was inferred from the fork got none. `adopt` takes the hosts' roster for the winner, and so does any merge in which the copy that removed the host is the higher.

**Fix.** A host whose addition is inferred is doubted too, unless the fork shows that it came too late for the winner's side to have removed it unlisted.
`adopt` lists the doubts in every roster that it keeps, since any can be published as a step. If its folder has not signed since the upgrade, it first lists what the rosters of version 2 show, since it is about to forget them.

**Cost.** More good hosts are doubted, and must be replaced: in 500 random histories of two folders that had both signed under version 2, 88 where it had been 63.

**Rerun.** `evenIfItsRosterIsAdoptedBeforeAnyMerge` and two tests beside it fail without the cure. On real processes the source is now told of one server, and `adopt` asks for host 3 to be replaced.

**Attacked.** By its author, with 700 random histories. After `adopt` of another copy's roster no removed host counted, no earlier roster was a fork, and no step removed two hosts.
A first version took the doubts from the two newest rosters alone. In one history a fork of the hosts' roster was then still a fork after `adopt`, so it now takes those of the whole merge.

**Attacked** again, by a second reader, who reran the case on real processes, read the rules of the merge, and found [that `adopt` could now doubt a host for no reason](adopt-doubts-a-good-host.md). No test was made weaker.
