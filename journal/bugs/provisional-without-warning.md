# A tip becomes provisional without the warning

    Findings: new
    Status: fixed
    Test: OneHostTest

`T20 provisional-without-warning` breaks once in a kept history of `load3` with seed 52104, at 8aa87bd4, and once in a new run with seed 71001, `--seconds 70` and `--sources 3`. [The earlier rule could not see it](../reviews/one-harness.md).

In the first, the source had passed `--send-unchecked`. `tip send` printed neither "cannot check that their list of journalists is up to date" nor "Not all of the newsroom’s servers are answering", and 79 s later its receipt said "That list of people could not be checked".
So the source had consented and was told afterwards, but never read what the risk is.

**Cause,** by reading. The roster was cross-checked when the command began, and no longer when the letter was sealed. A warning that was new was skipped if the source had consented in advance.

**Fix.** `tip send` now prints it, and goes on. `load3` was not run again.
