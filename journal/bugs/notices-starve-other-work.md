# One peer's notices stopped the proof of work for all others

    Findings: new
    Status: fixed
    Test: PowDifficultyTest

**How it showed.** While one peer sent a notice every millisecond, five other streams of the same destination never found a stamp of 14 bits. They could not have entered a flooded address, or kept their places there. 200 notices a second are enough.

**Cause.** `PowSolver` put each new job first, and each notice is a new job.

**Cure.** A session's job keeps its turn, and a new one goes last. Work also stops when a stream ends, where it went on while the stream lingered; that part has no test.

**Cost.** A new puzzle waits 5 ms for each that is being solved. Only virtual time was run. A peer can still keep its caller working, as a crowded honest one must be able to; [the threat model](../../docs/threats/floods.md) has what that costs.
