# A host that copies a roster while it starts goes on waiting for a removed host

    Findings: new
    Status: open
    Test: HostFaultsTest

**How it showed.** Found by a reader of the cures for an empty disk: `LossWarningTest` hung in one run of four. A host with an empty disk had the newest roster, and seemed never to catch up. It was not seen on real processes, where a peer's answer takes far longer than the start.

**Cause.** A host begins to copy from its peers before it counts as started, and until then it ignores changes. So it keeps the peers of its old roster until the next change, or until somebody asks for its directory.
`aHostFollowsARosterThatItCopiesWhileItStarts` slows the start down to show that. That it caused the first hang is inferred from the disks that were left. It costs time, and no mail.

**What is left to do.** In `NewsroomHost.start`, call `followRoster` once more after `this.network` is set. That passed the test and the newsroom's fault search, but came too late for all of the newsroom's tests to be run.
