# A disk that is lost between two receipts can lose a tip with no warning

    Findings: new
    Status: open
    Test: LossWarningTest

If one host loses its disk and catches up between a tip's two receipts, and the other then loses its disk before the tip is copied back, the confirmed tip is lost and no desk is warned.

**How it showed.** By reading [the lineage](bug-epoch.md). `aDiskThatIsLostBetweenTwoReceiptsCounts` holds back the copying of items and the request to host 2, so that the order is fixed. The source has two receipts,
and the desk has neither the tip nor the warning. That breaks T1 and T15 of [the promises](../verify/promises/promises-newsroom.md). It was not run on real processes, where a host would have to return within one upload.

**Cause.** The two receipts were never true at the same time. Host 1 caught up before host 2 had the tip, and host 2 then caught up with host 1, so each inherited the other's runs, and the desk sees no break.

**To try next.** No cure was tried. After the second receipt, have `Upload` ask the first host again, and count it only if it still has the item, or else send it again. That costs one round trip, and changes no format.
