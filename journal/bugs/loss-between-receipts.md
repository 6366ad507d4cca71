# A disk that was lost between two receipts could lose a tip with no warning

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** By reading [the lineage](epoch.md). Host 1 signed for a tip, lost its disk, and caught up before host 2 had the tip. Host 2 then signed, lost its disk, and caught up with host 1. The source had two receipts,
and the desk had neither the tip nor a warning, which broke T1 and T15 of [the promises](../../verify/promises/promises-newsroom.md).

**Cause.** The lineage shows that what two hosts *had together* has been kept. These two receipts were never true at the same time.

**Asking the first host again is not enough.** Its second answer may be for a copy that it got after the other host had lost its own, from a late request or a third host. And the receipt that arrives second may have been signed first.

**Fix.** *Progress* now names the host's run. `Receipts` asks every signer again once all have answered, and counts those that sign again in the same run. A host loses no item within a run, so all of them had it between the two rounds.
If fewer than two do, `Upload` offers the item once more, and otherwise reports one copy. Tips, files, replies and later recounts all go this way.

A letter and its files need not be together at one moment: each is kept, or its loss warned of, from its own. A disk that damages an item within a run is not covered by the lineage, before or after.

**Cost.** One more round trip for each item that is stored, and 8 bytes in *progress*, a changed format. A host that dies just after signing no longer counts, and the sender waits about 20 s for it.

**Rerun.** The test that showed it, and the seeds and stories in [the file on shared files](two-programs-share-files.md). The race itself was not run on real processes, where a host would have to return within one upload.

**Attacked.** No way was found to count two copies that never existed together. But [one host could spoil the count](one-host-spoils-the-count.md), and the new format [had the old version](new-messages-old-version.md).
