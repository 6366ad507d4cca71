# Hostile destinations can fill a caller's thread with proof of work

    Findings: new
    Status: open
    Test: PowDifficultyTest

A destination can keep whoever calls it at work on proofs. If five destinations of one router call such peers, as when it visits five of an attacker's sites, that fills the router's thread, and the pace of the stamps shows that they share it.

**How it showed.** By arithmetic, in [an attack](floods-second-attempt.md) on [the sale of places](bug-flood-of-new-streams.md), which raised the highest effort and added renewals. The test counts the stamps that six destinations try in a second. It was not run on real processes, and the linking was not tried.

**Cause.** Each destination has a `PowSolver` of its own, which tries 400,000 stamps a second on the router's thread. Nothing bounds their sum.

**To try next.** No cure was tried. One pace for the whole router would free the thread, but two callers would then slow each other, which links them sooner. Solving on other threads frees it too, and hides the sharing until the cores run out.
