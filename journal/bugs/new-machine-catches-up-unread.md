# A host's new machine stopped waiting after 20 s, though its peer still called the old one

    Findings: new
    Status: fixed
    Test: DuplicatedHostTest

**How it showed.** Found by the developer of [the fence](duplicated-host-loses-tips.md), by reading. It was the larger part of [the duplicate that is noticed late](duplicated-host-noticed-late.md).
An old machine that cannot publish is never fenced, and the other host keeps its streams to it. The new machine said that it had caught up, and vouched for the earlier runs, while those two confirmed tips of which it learnt up to a minute later.

**Cause.** [The new machine's wait](new-machine-catches-up-too-soon.md) went by the peer's lineage. A peer with a full disk never adds to that, so the wait needed a limit. And a peer that had just restarted named no run, so there was no wait at all.

**Fix.** A run can see for itself that a peer has turned to it: the peer asks it for its log, as one with a full disk does too. Only a reading that begins after that counts for catching up and for the lineage.
The limit and the rule about the peer's lineage are gone. The protocol's messages are the same.

**Test.** `soItIsHoweverLongTheOtherHostKeepsToTheOldMachine` failed before. Three earlier tests need a duplicate that has caught up, so the other host now reads from it once. So does host 3 from host 1 in `aTipThatMovesBetweenHostsDuringTheDesksLastFetchKeepsItsFiles`, which waited out the limit behind a one-way cut. All assert what they did.

**Cost.** A host that can call a peer, but that the peer cannot reach, has not caught up until it can. It still copies, signs and can be read. If that peer restarts meanwhile, desks are warned.

**Rerun.** It had never been shown on real processes. There, of two moves during an upload, one tip was confirmed and kept, and the other's source was told of one receipt.
Four stories of the promise record that restart, fill and replace hosts pass, and so do 1,000 seeds of the newsroom's fault search.

**Attacked.** Another reader ran all the promise record's stories of hosts on real processes, and all were kept. Hosts restarted, lost their disks and changed their addresses in turn, also beside a peer of 1e7b7c09, and each caught up in 7 to 9 s.
In two moves during uploads, one of them beside such a peer, all four confirmed tips were kept. The new machine caught up 5 and 65 s after the old one had stopped. A peer that answers and never calls was only reasoned about.
The changed tests are as strict: three fail without the wait, and the one that is expected to fail does so for the missing warning.
