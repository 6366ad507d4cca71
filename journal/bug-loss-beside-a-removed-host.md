# A desk is not warned when a tip is lost that a removed host had confirmed unawares

    Findings: new
    Status: open
    Test: LossWarningTest

It takes a removed host that runs without knowing of its removal, a second host that has forgotten the removal with its disk, silence from all the others, and then the loss of both copies. So switch a removed host off for good once it says that it can be.

**How it shows.** Found by the author of [an attempt on a false warning](bug-false-warning-after-removal-and-new-disk.md), while attacking it, and shown in one process only. Host 1 is removed while it is cut off. Host 2 comes back with an empty disk while host 3 is silent, and catches up with host 1.
The two confirm a tip. Host 1 then dies before it has forwarded that, and host 2 loses its disk again. The tip is gone, and the desk is not warned, against T15 and T54, in two cases:

- The desk has checked since the removal, so host 1 is no longer in its checkpoint: `evenIfTheDeskHasCheckedSinceTheRemoval`.
- Host 2 is restored from a backup that has [its stored handover](bug-false-warning-after-removal-and-restart.md): `orIfTheDiskBeforeItIsRestored`.

**Cause.** Both rest on the two hosts sharing no mail after the removal. [A removed host's receipt does not count](bug-removed-host-is-a-second-copy.md), but only if the other host or the source knows of the removal.

**Why no fix seems possible.** This is yet to be checked by a second reader. Those who confirm the tip [cannot know of the removal](bug-host-cannot-know-its-successors.md), and afterwards nobody but the source knows of the tip.
For the desk and the hosts that are left, the first case is the same as the replacement of one disk, and the second the same as one restart. T16 promises that those raise no alarm.
A desk that warned here would have to warn at every restart of a host that has had a peer removed, until the last roster that names that peer is out of date.

**What could be undone.** Without stored handovers the second case would be warned of, and so would every such restart between two checks. That false warning needs no fault at all, and the first case would remain, so they were kept.
