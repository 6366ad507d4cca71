# A tip that is confirmed by a machine which has not noticed its duplicate can be lost with no warning

    Findings: new
    Status: open
    Test: DuplicatedHostTest

**How it shows.** Found by the developer of [the fence](bug-duplicated-host-loses-tips.md), by reading. A router notices a duplicate at its next renewal, within about 10 s, but not in its own first 30 s, nor while it cannot reach the floodfills.
The new machine [now waits for that](bug-new-machine-catches-up-too-soon.md), for 20 s. What remains is known only by reading, and needs all of these:

1. The old machine confirms a tip after the new one has caught up. So it has not noticed in 20 s, since it cannot publish or has just started itself. Or the wait has ended early, because the other host has turned to the new machine, or has just restarted.
2. It is switched off before the new one has noticed it.
3. The other host's disk is lost before the new machine has copied the tip. That takes up to a minute, or moments if the other host has turned to it.

The warning of a duplicate [can also lapse](bug-duplicate-keys-tie.md), and the fence with it, and a restart lifts it for 30 s.

**Why it is open.** The fence and the wait were the two attempts, and leave this. Both rest on time. A cure that does not would have a source count two receipts only if each host names the other's run.
That changes the protocol, and leaves a tip with one receipt whenever two hosts cannot reach each other. It was not built.

`orBeforeEitherMachineHasNoticedTheOther` shows the loss, and is marked as expected to fail.
