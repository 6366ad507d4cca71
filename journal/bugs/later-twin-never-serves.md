# After a break, a second machine with a host's key ousted the first, and never served

    Findings: new
    Status: fixed
    Test: SeatTest.aTwinThatStartsAfterABreakIsNamedOnceItAsksToCatchUp
    Found by: a model testing the fixes to hosts, at 21615c99

**How it showed.** Three times of three, on real processes. The seat had no serving host until the first machine was stopped.

**Cause.** [An attempt to doubt runs without a clock](split-group-gives-no-warning.md), which was never released. The others waited for the new run to answer their calls, which still reached the old machine.

**Fix.** That attempt was taken back. It came back with `Join`, by which the new run lifts the doubt itself.
