# After an upgrade, a spare folder undid an earlier removal for good

    Findings: new
    Status: fixed
    Test: MigrationTest

**How it showed.** Found by a tester of upgrades, on real processes, against T33 and T36. Under a program that signs rosters of version 2, the folder is copied and Ben is removed. All is upgraded, and the spare is forced
on a host with an empty disk. The other host returned with the removal, but Ben read the next tip, and no host warned.

**Cause.** A roster of version 2 lists no changes, so the winner seemed to have missed none.

**Fix.** A successor's list never begins earlier than its ancestor's. So a lower roster whose list begins later is a fork, and `UnlistedChanges` infers its changes from the differences.
`publish` compares its roster with each signed one that a host shows, and not with their merged terms. Otherwise a hostile host could block it for good with an older fork, from which other changes are inferred.

**Cost.** A journalist whom the spare's side hired under version 2 can be taken to be removed. The hosts warn then.

**Rerun.** `aRemovalThatVersion2DidNotListOutlastsAnOlderCopy`, which failed before, and the tester's case on real processes.

**Attacked.** By its author. An ancestor of version 2 removes nobody, and an adoption ends the fork. [The case of hosts remains](version-2-forks-unseen.md).

**Attacked again,** by a tester, on real processes, with copies made before and after the hirings. The journalist stayed removed. A removed host came back, and still got tips after `adopt`, which is now [partly mended](version-2-forks-unseen.md).
