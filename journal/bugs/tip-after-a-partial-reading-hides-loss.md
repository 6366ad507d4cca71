# A tip from a visit that had missed a host hid the loss of an earlier one, though that host was back

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Found by the second reader of [the loss with no earlier checkpoint](loss-with-no-earlier-checkpoint.md), of which it was a part, and shown in one process only.
Host 2 has an empty disk, and host 1 is silent when a source comes back, so the visit sees no earlier tip. Host 1 answers again before the source sends, and then loses its disk before host 2 has copied it. The source was not warned.

**Cause.** The new tip's checkpoint named host 2's new run, which has had no break but never got the earlier mail. The visit had [no older checkpoint to take over](later-tip-hides-loss.md).

**Fix.** A visit that could not read every host, and has seen no tip, leaves out the run of a host that has not caught up, if all the others have. Every pair then still has a run, and that host inherits it only by catching up. The format is unchanged.

**Tests.** `norIfTheHostWithTheEarlierTipCameBackOnlyAfterTheVisitHadBegun` failed before. `butSuchATipRaisesNoneIfTheOtherHostCatchesUpFirst` guards against a false warning.

**Cost.** Such a source is also warned if host 1 only restarts before host 2 has caught up, as desks are, and even if they had no earlier tip. Other visits are as before, so that this does not alarm the many who write for the first time.

**Attacked.** Another reader sent such a tip on real processes, and then replaced each disk in turn. Nobody was warned. The loss itself needs a race of a few seconds, and was only read.
By reading, the cure does nothing while a second host is silent or has not caught up, as when host 1 came back by restarting a moment ago. That belongs to [the open bug](loss-with-no-earlier-checkpoint.md), whose changed test still fails for the missing warning.
