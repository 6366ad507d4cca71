# Hostile destinations could fill a caller's thread with proof of work

    Findings: new
    Status: fixed
    Test: PowDifficultyTest, PowSolverTest

**How it showed.** Found by arithmetic, by the author of [an attack](../reviews/floods-second-attempt.md) on [the sale of places](flood-of-new-streams.md). A destination can keep whoever calls it at work on proofs.
Five destinations of one router that called such peers, as when it visits five of an attacker's sites, filled the router's thread.

**Cause.** Each destination has a `PowSolver` of its own, which tried 400,000 stamps a second on the router's thread. Nothing bounded their sum.

**Fix.** The search is a pure function, and runs on the `CryptoWorkers`. A destination has one slice of about 1 ms with them at a time, so a key agreement waits behind at most one for each destination.
One pace for the whole router was rejected: two callers would slow each other, which links them sooner.

The test counted all stamps, and now counts those on the router's thread. It also checks that the workers keep the old pace.

**Cost.** A slice's result comes a turn later. On one core the worker still competes with the router's thread, which then gets about half. Not run on real processes.

**Attacked.** A second reader only read the change, for a job that is replaced or forgotten while the workers have its slice, for a solver that is called from its own callback, and for state shared between threads. It found nothing.
The changed test is as strict: its old limit stands for the router's thread, and a new one keeps the workers from doing less.

**Elsewhere.** [Enough callers fill the workers](work-shows-shared-cores.md), and so show that they share them.
