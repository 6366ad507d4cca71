# A closed destination could build tunnels for ever

    Findings: E11
    Status: fixed
    Test: OwnerRacesTest

**Cause.** A hop reported a long queue for a tunnel that awaited its first echo, in the turn in which the pool closed. The loss was deferred, and then set the pool's timer again.

**Fix.** `DirectionalPool` knows that it is closed, and then builds nothing, whoever wakes it. Clearing the list of unproven tunnels would have mended only this one way in.

It costs nothing. The review's test was rerun; the race was never seen on real processes.

**Attacked.** By reading: `maintain` and `provide` are the only ways to a build, and both look at `closed`.
