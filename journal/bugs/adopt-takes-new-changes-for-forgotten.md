# `adopt` dropped the changes of a spare that was 128 changes behind

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2. The stick had signed 132 renewals. The spare removed Ben, added a host, and adopted. Ben was back, and the host was gone.

**Cause.** A full list takes every change whose number is at most its `since` for one that it has forgotten. The spare's numbers were that low.

**Fix.** `adopt` gives such a change a new number if it was signed later than the median of the list. No ancestor can be, unless its own date or half of the others were wrong. Removals do not depend on the time: those of hosts were made again already, and those of journalists [now are](adopt-misses-a-new-desk.md). `adoptKeepsTheChangesOfACopyThatIsFurtherBehindThanARosterLists` failed before.

**Not taken.** Comparing with the oldest change in the list: one wrong date could bring back a host whose removal has been forgotten. The price of the median is that an addition or a retention which the spare signed, and left unpublished while the stick made 64 more changes, counts as history.

**Rerun.** On real processes, both changes are kept.

**Attacked.** By reading, and in one process. The price of the median breaks what the guide says, and is [an open bug](adopt-drops-long-unpublished-changes.md).
