# A source was told that a present journalist is not one

    Findings: new
    Status: fixed
    Test: NewsroomSearchTest.aHostThatHidesAHiringDoesNotMakeAnAuthorSeemToHaveLeft
    Found by: the newsroom's search, seed 6400209, at 067b5c1e

**How it showed.** With one host down and another hostile, a source was told that a reply's author "is not one of this newsroom's journalists now".

**Cause.** The liar hid the hirings and did not store them, so the reader left them out, as it must. It then took a missing hiring for a removal.

**Fix.** While hirings are left out, such a reply counts as one that cannot be checked yet, unless its author was dismissed. It costs nothing.
