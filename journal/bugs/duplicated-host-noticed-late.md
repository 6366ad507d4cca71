# A tip that is confirmed by a machine which has not noticed its duplicate can be lost with no warning

    Findings: new
    Status: fixed
    Test: DuplicatedHostTest

**How it shows.** Found by the developer of [the fence](duplicated-host-loses-tips.md), by reading. A router notices a duplicate at its next renewal, within about 10 s, but not in its own first 30 s, nor while it cannot reach the floodfills.
The new machine [now waits until the other host has turned to it](new-machine-catches-up-unread.md), however long that takes. What remains is known only by reading, and needs all of these:

1. The other host has read from the new machine, and yet the old one, which has noticed nothing, confirms a tip. So the source had reached the old one before, or has found its lease set.
2. It is switched off before the new one has noticed it.
3. The other host's disk is lost before the new machine has copied the tip. That takes moments, or up to a minute if the other host still announces its changes to the old one.

The warning of a duplicate [can also lapse](duplicate-keys-tie.md), and the fence with it, and a restart lifts it for 30 s.

**Why it is open.** The fence and two forms of the wait were the attempts, and leave this. A whole cure would have a source count two receipts only if each host names the other's run.
That changes the protocol, and leaves a tip with one receipt whenever two hosts cannot reach each other. It was not built.
A source could instead refuse a run that the other host's lineage shows to be an earlier one. By reasoning, that fails whenever the other host turns back to the old machine, or has restarted, and it costs every send a round trip.

`orBeforeEitherMachineHasNoticedTheOther` shows the loss, and is marked as expected to fail.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md), two receipts count only if each names the other's run, which is the whole cure that was not built. No router need notice anything: `orBeforeEitherMachineHasNoticedTheOther`.
