# An old disk can bring back a deleted tip after its date

    Findings: new
    Status: fixed
    Test: OverdueTipTest

It takes a host that is restored from a backup after a deleted tip's date has passed, and a desk that has not fetched since before that tip was written.

**How it showed.** Found by a second reader of [keeping unfetched tips](../decisions/newsroom-on-the-store.md). A tombstone expires on its letter's date. The restored letter then passed for one that nobody had fetched, so all three hosts kept it, and a colleague read it. `179b17f6` let it expire.

**The first cure.** Hosts keep fetch marks for a year past their date, so the letter is not copied, and is erased once the restored host serves: `oneOldDiskDoesNotBringBackADeletedTipAfterItsDate`.

**What that left.** Every desk that had the tip has been removed, so that no mark counts: `norIfTheJournalistWhoDeletedItHasLeft`. By reading, also a backup that is over a year old, or a desk that fetches while the restored host is catching up.

**Cure.** In [the store](../../docs/protocol/store.md#catching-up). Before a host serves, it erases each overdue letter that is gone from all the others. Until then it lists none to readers, and a host that knows better copies none from it.
That needs no record of the deletion, so it holds for a backup of any age. `OverdueTest` and `verify/models/overdue.pml` show it.

| option that lost | why |
| --- | --- |
| Keeping tombstones for a year | A tombstone has its letter's box, so a seized phrase would show on which days its owner wrote |
| Asking only hosts that serve, which was the first idea | A host that restarts while another is down does not serve until that one is back, from its backup. So the usual case would be missed (`ONLY_SERVING`) |
| Erasing, but copying as before | The others copy the letter while its host catches up, and then vouch for it (`COPY_ALL`) |
| Letting the restored host judge the date | Its clock may have gone back with its disk. The others' clocks are those by which the tombstones went |
| Counting every donor | After `--accept-loss`, two empty disks would outvote the one that has the tip. Such a disk now has a label of its own until it serves |

**What it costs.** A tip that nobody has fetched ends at its date, as at `179b17f6`, if two disks have lacked it ever since: one host was away for its whole retention, say, and another then gets an old disk while the third restarts. That is now so [only after a year](two-disks-outvote-an-unfetched-tip.md).
While no answering host serves, desks are not shown overdue tips, and are told that there may be more.

**What only the fetch marks still cover**, for a year and while their journalist stays: two hosts of two that restart together, one with an old disk; and a hostile host that has kept the letter.
