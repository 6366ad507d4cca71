# An old disk can bring back a deleted tip after its date

    Findings: new
    Status: open
    Test: OverdueTipTest

It takes a host that is restored from a backup after a deleted tip's date has passed, and a desk that has not fetched since before that tip was written. So start a host on an empty disk, and not on an old backup.

**How it showed.** Found by a second reader of [keeping unfetched tips](../decisions/newsroom-on-the-store.md). A tombstone expires on its letter's date. The restored letter then passed for one that nobody had fetched, so all three hosts kept it, and a colleague read it. `179b17f6` let it expire.

**Mended.** Hosts keep fetch marks for a year past their date, so the letter is not copied, and is erased once the restored host serves: `oneOldDiskDoesNotBringBackADeletedTipAfterItsDate`.

**What remains.** Every desk that had the tip has been removed, so that no mark counts: `norIfTheJournalistWhoDeletedItHasLeft`. By reading, also a backup that is over a year old, or a desk that fetches while the restored host is catching up.

**What is left to try.** Keeping tombstones for as long would end the first and the last, but a tombstone has its letter's box, so a seized phrase would show for a year on which days its owner wrote. Better, a host that has caught up from two serving hosts could drop each overdue letter that neither has. That needs a change in the store.
