# `desk recover` did not retry what an earlier version had passed over

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

**How it showed.** A desk failed to open a tip, and was upgraded. `desk recover` then said that it had every message, without that tip. The author of [the command](removal-strands-tips.md) suspected it, and its second reader showed it on real processes.

**Cause.** Earlier versions recorded that an item had been dealt with, but not whether it had opened. Such a record looks the same as a deleted letter's.

**Fix.** `recover` fetches those again. If the desk's own keys open one, it was deleted, and stays so. `soIsOneThatAnEarlierVersionPassedOverButNotOneThatWasDeleted` failed before. It costs nothing.

**Rerun.** On real processes, it no longer shows.

**Attacked.** By reading only. A prekey outlasts its letters, so a deleted letter is not taken for one that failed to open. Nothing was found.
