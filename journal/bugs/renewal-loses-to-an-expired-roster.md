# After an accepted loss, a renewal lost to an expired roster

    Status: open
    Test: NewsroomSearchTest.aRenewalAfterAnAcceptedLossHolds (expected to fail)
    Found by: the newsroom's search with absences (seed 8690)

**How it shows.** On day 187 the administrator published a spare folder, renewed the roster, and published with `--accept-loss`. That failed: "Another copy of the folder has signed since, so this one's renewal does not hold", and the roster that held had run out months before. A second renewal worked.

**Cause.** Untraced. The story has not been shrunk, and it is not known whether the product or the judge is wrong. The administrator was told, and no rule about mail was broken.
