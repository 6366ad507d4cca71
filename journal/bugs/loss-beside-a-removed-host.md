# A desk is not warned when a tip is lost that a removed host had confirmed unawares

    Findings: new
    Status: fixed
    Test: HostFaultsTest, LossWarningTest

It takes a removed host that runs without knowing of its removal, a second host that has forgotten the removal with its disk, silence from all the others, and then the loss of both copies. So switch a removed host off for good once it says that it can be.

**How it shows.** Found by the author of [an attempt on a false warning](false-warning-after-removal-and-new-disk.md), while attacking it. Its second reader showed it on real processes.
Host 1 is removed while it is cut off. Host 2 comes back with a disk from before that while host 3 is silent, and catches up with host 1.
The two confirm a tip. Host 1 then dies before it has forwarded that, and host 2 loses its disk again. The tip is gone, and the desk is not warned, against T15 and T54, in two cases:

- The desk has checked since the removal, so host 1 is no longer in its checkpoint: `evenIfTheDeskHasCheckedSinceTheRemoval`.
- Host 2 is restored from a backup that has [its stored handover](false-warning-after-removal-and-restart.md): `orIfTheDiskBeforeItIsRestored`.

A source who comes back is told that nothing is stored, and to send it again.

**Cause.** Both rest on the two hosts sharing no mail after the removal. [A removed host's receipt does not count](removed-host-is-a-second-copy.md), but only if the other host or the source knows of the removal.

**Mended.** It was found with an empty disk, and [such a host no longer counts](empty-disk-confirms-with-removed-host.md) until it has heard from every peer. What remains:

| host 2 confirms the tip because | it looks the same as |
| --- | --- |
| it has a disk from before the removal | a restart while a third host is down, after which T19 promises two receipts |
| its disk is empty, and neither its key nor host 1 names host 3. Shown on real processes, with host 1 restored from a backup | a new disk in a newsroom of two hosts |
| its disk is empty, and host 3 shows it the old roster | a new disk while all are up |
| its disk is empty, and it was added that day or the day before | a first start beside a dead host |

**Why no desk can be told.** Afterwards nobody but the source knows of the tip.
For the desk and the hosts that are left, the first case is the same as the replacement of one disk, and the second the same as one restart. T16 promises that those raise no alarm.
A desk that warned here would have to warn at every restart of a host that has had a peer removed, until the last roster that names that peer is out of date.

**The second reader agrees with that, but not that no fix is possible.** The argument also said that the two hosts must confirm the tip, which was untrue of an empty disk.
The first row could be ended by giving up T19, and the last by giving up a new host's receipts until the dead one is removed. Only the other two are beyond any rule. So the bug stays open.

**An attempt that failed.** Every start was treated as one with an empty disk, and an added host like any other, which is one line each in `Recovery`. In both tests the source was then told of one server, so no confirmed tip was lost.
But so is every source while one of three hosts is down and another has restarted, until the first is back or removed. Four tests that expect two receipts failed, and T19 asks for them too.
That would report one copy where there are two, after one common fault and a restart, to spare a missing warning after five faults. The second and third rows would remain. So it was not kept.

**What could be undone.** Without stored handovers the second case would be warned of, and so would every such restart between two checks. A silent loss is worse than a false warning, so the second reader weighed that again, and kept them.
Undoing them would save no tip. It would warn only a desk that had made no check from before the removal until after the last fault, since one check makes it the first case. The false warning needs no fault at all, and would teach desks to ignore the true one.
These were tried for a cure that avoids both, by reasoning alone:

- *Storing a handover only once the removed host has shown that it knows.* That host can be restored from a backup, and every restart after a dead host was removed would raise the warning again.
- *Telling a restored disk from a restart by the file's inode or times.* A snapshot keeps those, and so does a disk that was taken out and put back.
- *Believing a handover only after a short stop.* A run that confirms a tip can be shorter than a reboot.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md), a host that restarts confirms nothing until both other seats have answered, and the third knows of the replacement. T19 is kept in a weaker form: the source is told that the tip is on two disks, and not confirmed. `anOldDiskConfirmsNothingWithAHostThatWasReplacedUnawares` shows it.
Two disks that are both from before there was a third host are a case of [hosts that know none of the present ones](host-cannot-know-its-successors.md).
