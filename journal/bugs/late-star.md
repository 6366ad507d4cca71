# A thread that was starred after the question was erased

    Findings: B13
    Status: fixed
    Test: DeskSafetyTest

Only the page that asks "Delete these 8 threads?" looked at stars, so a star from another tab came too late. `Inbox.deleteAsShown` now looks
at them as it deletes. It erases a starred thread only if the question was about that thread alone, and it was starred then. It cost
nothing.

The review's story was run again in Chromium, and passed.

**Attacked.** By reading: a star from another tab, for one thread and for several. The check and the deletion hold one lock. Nothing was found.
