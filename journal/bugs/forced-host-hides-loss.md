# Forcing a new host past a wrong clock could hide the loss of two disks

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** It was stated as a risk of [the cure for a false warning](false-warning-after-new-host.md). A host that started before its peer was added reports that the two have lost nothing.
If the signer's clock was ahead, and `--abandon` put the peer to use early, a host that lost its disk afterwards could still seem to have started before.

**Fix.** The exception is deleted: `--abandon` does not override that rule. It was there so that a wrong clock could not hold up an urgent removal. But removing the new host again does that, needs no flag, and is what the refusal advises.
The search's administrator does the same.

**Cost.** One more command, when the clock is ahead.

**Rerun.** `norCanThatBeForced…` failed before. It shows that the host cannot come into use early; the hidden loss itself was argued and not reproduced. Not run on real processes.

**Attacked.** A second reader followed each way in which a roster reaches a host: `publish` with and without the flag, the rosters in between, `adopt`, and an added host that introduces itself. Each checks the time. That was by reading, with no new test.
