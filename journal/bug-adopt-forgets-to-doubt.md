# `adopt` brings back a host that version 2 had added and removed, and it counts

    Findings: new
    Status: open
    Test: AdministrationTest

It needs two copies of the folder that both signed rosters of version 2, and a removed host that still runs. Nothing has to be forced. `adopt` lists the hosts, so check that list, and remove such a host before publishing.

**How it shows.** Found by the second reader of [the cure for such hosts](bug-version-2-added-host-counts.md), on real processes, in both of two runs. Under version 2 a folder added host 3, was copied, and removed the host. The spare then outnumbered it, and was upgraded.
Its `publish` was refused, and advised `adopt`, which named host 3 again, with no doubt. With host 2 down, a source was then told "Two of the newsroom's servers have confirmed it". If the spare's roster was first forced on host 3, `adopt` kept the doubt, and the source was told of one server.

**Cause.** By reading: a doubt is inferred only for a host that the winner of a merge names. `adopt` takes the hosts' roster for the winner, which lacks the host, and then adds the host again from the spare's own rosters.
The cure's test and its run on real processes both adopted a roster that had already been merged with the spare's. `evenIfItsRosterIsAdoptedBeforeAnyMerge` adopts the other copy's alone, and is expected to fail.

**To try.** Let `adopt` also keep the doubts that a merge of the two rosters infers. No cure has been tried.
