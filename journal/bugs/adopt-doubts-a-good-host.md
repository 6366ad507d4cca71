# `adopt` doubted a host that the very next roster had added

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the second reader of [the cure that made `adopt` doubt hosts](adopt-forgets-to-doubt.md), on real processes. A spare was a plain copy, and had signed nothing. Under version 2 the other folder added a host in its next roster, and was lost.
After `adopt` the operator was told to replace that host, and with host 2 down a source was told of one server. It did not happen if the other folder had signed once more.

**Cause.** That cure has `adopt` first sign a roster that lists what version 2 did not. It then had the number of the hosts' roster, and won the merge whenever its signature was the higher. But it is never kept, so no host can get it.

**Fix.** If the folder's saved roster is lower than the hosts', the doubts come from the merge with that one. `norIfTheNextRosterAfterThisCopysAddedIt` failed in 7 of its 10 runs before. It costs nothing.

**What failed.** Always merging with the saved roster. In 2 of 500 random histories the hosts' roster was then still a fork after `adopt`. With the fix none was, in 700 and in 40 repeats of each of those two, and no removed host counted after `adopt`.

**Attacked.** By someone who did not write it, and nothing was found. On real processes a plain spare adopted the roster that added a host, and the one after that, and the host counted both times.
The change was read, with the merge. The random histories were not run again.
