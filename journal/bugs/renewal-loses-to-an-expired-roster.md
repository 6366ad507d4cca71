# After an accepted loss, a renewal lost to an expired roster of the same folder

    Status: fixed
    Test: NewsroomSearchTest.aRenewalAfterAnAcceptedLossHolds; SpareFolderTest.norOneThatHasLongRunOut guards the other side
    Found by: the newsroom's search with absences (seed 8690)

**How it showed.** On day 187 the hosts were back on disks from the first day, with roster 2. The administrator published roster 6, with another retention and `--accept-loss`. That failed: "Another copy of the folder has signed since", which none had.
The folder's file then had roster 2, which had run out months before, so its next renewal was number 3, below those that desks and sources had seen. The spare folder in the story had no part in it.

**Cause.** A renewal with another retention is published only if the folder has the one that the hosts go by. But a folder forgets its renewals once they are spent, so it took its own for a rival's.

**Cure.** `Union` also follows a renewal that the folder would have forgotten: one that is spent, and whose number is below the folder's, and is not among those that it has. A rival forks from a renewal that both have, so its numbers are among them.

**What it costs.** Nothing, unless a rival's renewal is spent, and so is the folder's own of that number. The folder's retention then holds without a question.
