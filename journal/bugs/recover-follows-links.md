# `desk recover` let a removed journalist erase the desk that stays

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

**How it showed.** Found by the second reader of the cure for [stranded tips](removal-strands-tips.md), on real processes. In the folder that was handed over, `attachments` was a link to the other desk's folder. `desk recover` deleted that desk, keys and all.

**Cause.** Unlocking a desk erases the attachments that no letter names, and overwrites the journal. Both follow links, which did no harm while nobody unlocked a folder from someone else.

**Fix.** `recover` refuses a folder that contains a symbolic link. `aLinkInTheFolderThatTheyHandOverErasesNothing` failed before, for both names.

**Cost.** Someone who keeps attachments on another disk must copy `desk.db` out first.

**Rerun.** On real processes, it no longer shows.

**Attacked.** On real processes the folder with a link was refused, and the desk that stays was intact. By reading, a link further down is removed and not followed. Hard links were not tried, and [a later tester found that they erase](recover-follows-hard-links.md).
