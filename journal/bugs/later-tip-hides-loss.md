# A tip that was sent between two lost disks hid from its source that earlier mail was lost

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Found by the newsroom's fault search, in seed 11100309. Host 2 loses its disk and cannot reach host 1. A source, who has a tip and a reply on host 1, sends another tip to both. Then host 1 loses its disk.
The source was told only that one of two messages was still stored.

**Cause.** [Each tip has its own checkpoint](source-not-warned-of-lost-reply.md). The later one named host 2's new run, which has had no break but never got the earlier mail. The checkpoint that would have shown the loss was lost with it.

**Fix.** As a desk's does, a source's checkpoint now moves on only to runs that have caught up. Otherwise the tip takes over that of the earliest tip which the visit has seen or sealed: `aTipSentBetweenTwoLostDisksDoesNotHideThatEarlierMailIsLost`. The format is unchanged.
A source who could not see the earlier tip [is still not warned](loss-with-no-earlier-checkpoint.md).

**Cost.** A warning that belongs to the earlier tip then lasts as long as the later one is stored.

**Rerun.** The seed passes, with the warning.

**Attacked.** A second reader looked for false alarms on real processes. One source sent six tips while a host was down, got an empty disk, restarted, was added and was removed, and was never warned. The loss itself was not repeated there.
