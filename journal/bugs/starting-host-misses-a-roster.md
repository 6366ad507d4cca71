# A host that copied a roster while it started went on waiting for a removed host

    Findings: new
    Status: fixed
    Test: HostFaultsTest

**How it showed.** Found by a reader of the cures for an empty disk: `LossWarningTest` hung in one run of four. A host with an empty disk had the newest roster, and seemed never to catch up. It was not seen on real processes, where a peer's answer takes far longer than the start.

**Cause.** A host began to copy from its peers before it counted as started, and until then it ignored changes. So it kept the peers of its old roster until the next change, or until somebody asked for its directory.

**Fix.** It follows its roster once more when it has started. `aHostFollowsARosterThatItCopiesWhileItStarts` slows the start down, and hung before. That this was the cause of the first hang is inferred from the disks that it left.

**Cost.** None.
