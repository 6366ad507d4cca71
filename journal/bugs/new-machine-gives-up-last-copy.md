# The steps for a host's new machine gave up the last copy

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2 each. An only host got a new machine, or both hosts did at once, as the guide said. They started empty and reported that they had caught up, after which the guide let the old disks go. The only host's `status` had advised `publish --abandon`. Desks were warned, but the operator was not.

**Cause.** The guide assumed that another host has everything, and never said to copy the mail.

**Fix.** The guide copies the folder `newsroom`, which is right whatever the other hosts have. A host that began with an empty disk, and has no other to check it against, asks for that folder along with its advice to abandon hosts. `aHostWithAnEmptyDiskAsksForItsOldOneBeforeAnyHostIsAbandoned` failed before. It costs nothing.

**Not taken.** A warning when all hosts start empty: they then have only their keys, exactly as in a new newsroom. That is the loss of every disk, of which desks and sources are warned.

**Rerun.** On real processes, with only that folder copied, both stories keep the tip.

**Attacked.** On real processes, an only host started empty and was killed, and the old folder was copied over its new one, as the warning says. The desk got the tip.
If the warning is passed over, the host still says that it has caught up, which is [an open bug](empty-hosts-say-caught-up.md).
