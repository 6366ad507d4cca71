# A replaced host that was switched on again brought back a deleted tip

    Findings: new
    Status: fixed
    Test: OverdueStoriesTest.aReplacedHostRevivesNoDeletedTipAfterAPowerCut
    Found by: a model testing the hosts' fixes, at 54b08ef2

**How it showed.** A host was replaced, and the group later had a power cut. Ada deleted a tip and was removed. After its date the old machine was started, and Ben read the tip.

**Cause.** [Since a break, a lack no longer counts against a former](drained-host-has-the-only-files.md). A removed journalist's mark did, but only if the disk had it when it was opened.

**Fix.** A serving host counts every mark that it had before it began to compare with that peer.

**Limits.** Marks last a year past their date. After a break, a former that is older still brings the tip back. Telling an accepted loss from a power cut would not do, since two old disks also open without a former.

**What it costs.** Nothing that was measured.
