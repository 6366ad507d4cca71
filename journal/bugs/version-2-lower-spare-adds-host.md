# A lower roster of a spare folder brought back a host that version 2 had removed

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the second reader of [the cure for first hosts](version-2-first-host-outnumbered.md), on real processes. Under version 2 the stick removed host 3, and the spare renewed twice. The stick was upgraded, and stayed the higher.
After the spare was forced on host 3, that host got the next tip, and the hosts said "Whoever either has removed stays removed". It showed for a first host and for an added one, and not if the spare was left alone.

**Cause.** The spare's list began later than the stick's, and it named a host that the stick did not. So the merge inferred that the spare had added it. The stick had the rosters that showed its removal, but did not list it.

**Fix.** A folder lists the hosts that its rosters of version 2 removed, in the next roster that it signs. Those removals then hold like any other, whichever roster is the higher. And the addition of a first host is never inferred.
One roster may now list several removals, so `adopt` keeps those hosts at first, and [removes them one at a time](adopt-removes-hosts-at-once.md).

**Cost.** 45 bytes for each such host. `--abandon` and `--force` refuse a roster that could list them and does not.

**Rerun.** Two tests, which fail without the cure, and both cases on real processes.
