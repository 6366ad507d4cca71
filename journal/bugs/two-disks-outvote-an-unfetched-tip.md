# Two disks that lacked a waiting tip had the third erase it

    Findings: K68
    Status: fixed
    Test: OverdueTipTest.twoDisksFromBeforeATipDoNotOutvoteTheOneThatHasIt, norIfTheOtherHostsRebootWithIt; verify/models/overdue.pml
    Found by: a model reading b664abbb

**How it showed.** No desk has fetched a tip, and its date has passed. Two hosts come back on disks from before it, and the third reboots. That one had the last copy, and erased it with its files. In a group of two, one liar could do the same.

**Cause.** [A host erases an overdue letter that is gone from all the others](old-disk-revives-an-expired-tip.md), since its tombstone may have expired. It took their lack for a deletion even where they may have lost it.

**Cure.** A deletion leaves a fetch mark, which hosts keep for a year. So within that year a letter with no mark at all is kept, unless both others serve, and have had no break since its day. The model fails with `-DNO_TRACE`.

Hiding such a letter until the administrator releases it would need no marks. But it needs a new command, and asks a person who cannot open the letter whether it was deleted.

**What it costs.** A deleted tip can come back from an old disk if it has no mark, and the group has had a break since its day, or has only two hosts. That takes a desk that deleted it before its files had come and never finished a later check,
or marks that were dropped for lack of room, which has since returned.

**What is left.** A tip that has waited for over a year past its date, or beside marks that fill half of their room, is still erased in this way.
