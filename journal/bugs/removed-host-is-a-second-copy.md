# A host that had just been removed counted as a second copy

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Found by reading, by the author of the cure for [a false warning](false-warning-after-removal-and-restart.md), and shown in one process only. A host is removed between the sealing of a tip and its upload, and a third host is away.
The source is told of two copies, one of them on the removed host. If the other is then lost, a desk that has checked since the removal is not warned.

**Cause.** Receipts were counted by the roster from before the upload.

**Fix.** With the second receipt each host is asked for its roster, and only hosts of the newest count. `aHostThatWasRemovedDuringAnUploadIsNotASecondCopy` failed before.

**Cost.** One more round trip, with a roster, for each confirmation. A host that has just restarted, and does not yet show its roster, is waited for briefly and then not counted.

**Attacked.** On real processes, 12 of 12 tips had two receipts though a host restarted just before or during each, 9 of them while a third host was dead or paused. Such a tip took up to 29 s, against 9 s without the restart.
By reading, the margin is thin: that host withholds its roster for up to 20 s, and a sender that had already given up on it waits about 16 s. It would then report one receipt, which errs on the safe side. That was not seen.
