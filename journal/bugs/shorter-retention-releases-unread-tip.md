# After the retention was shortened, a newcomer's desk let the hosts erase an unread tip

    Findings: new
    Status: fixed
    Test: UnopenedTipTest
    Found by: a model testing the operator's tools, at bac96f4a

**How it showed.** A confirmed tip waited past its date for Ada. Ben was hired, and the retention went from 30 days to 14. On day 68 his desk, which could not open the tip, signed a fetch mark for it, and all hosts erased it. Nobody was told.

**Cause.** To rid the hosts of junk, a desk released an expired letter that it could not open if it reckoned that every true letter of that day had been sealed to it. It worked the day out from the expiry and the roster's renewals, and the longer renewal had been dropped.
[A desk that came back](returning-desk-releases-colleagues-tip.md) reckoned wrongly in another way. In a third, a desk that had forgotten an unopened letter after a year took it for one that it had fetched.

**Fix.** A desk releases only what it has opened. The record of when its prekeys were published is gone. A letter that it may have forgotten is released only if it is still in the inbox.

| option that lost | why |
| --- | --- |
| Store each letter's day, and check both ends of the published span | It mends these cases and stays a guess. A provisional tip, a hidden prekey or a damaged key each make a true letter that such a desk cannot open |
| Release once every present desk has said that it cannot open the letter | A removed desk or a backup may still open it, through `desk recover` |

**What it costs.** Junk that was sealed to nobody now stays past its date until its host is 75% full, and with it the files and tombstones of the days around it. The oldest goes first, so it takes no room that newer mail needs, but it can raise the price.
That has since come to need [a person's release](flood-ends-a-tips-grace.md).
`OverdueTipTest` asserted that such junk goes at its date. It now asserts that no desk marks it, and that it goes when its room is needed.
