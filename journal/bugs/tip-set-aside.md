# A tip that nobody deleted moved to "Deleted by others"

    Findings: G7
    Status: fixed
    Test: HiddenTipsTest

After a colleague deleted a thread, its source's numbers began again at 0. When a host's log was read again, the old tip's tombstone was
taken for that of the latest tip, and the whole thread was set aside, with the old preview.

The mark is now on each tip, and a thread is set aside only if all of its tips have it. The preview is of the tip that arrived last. Expired
tips are not excused, since a real tip would then be set aside on the day that it expired. So the cost is that a deleted thread with an
expired tip stays in the inbox.

It was not run on a real network, and nor was the review's case.

**Attacked.** No tip was set aside. But the numbers that start again misled the desk in another way: if a colleague answered and deleted a thread, and its source wrote again that day, the new tip was put *before* the old reply, and the thread was listed as answered.
A tip that repeats the number of a deleted one now starts a new sequence (`aTipThatFollowsAColleaguesDeletion…`, which failed).

A further reader read those cures, and found no fault in them.
