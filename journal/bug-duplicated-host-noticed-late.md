# A tip that is confirmed before two machines with one key notice each other can be lost with no warning

    Findings: new
    Status: open
    Test: DuplicatedHostTest

**How it shows.** Found by the developer of [the fence](bug-duplicated-host-loses-tips.md), by reading. A router notices a duplicate at its next renewal, within about 10 s, but not in its own first 30 s, nor while it cannot reach the floodfills.
The new machine can have caught up in 2 s. The loss needs all of these:

1. The old machine confirms a tip after that, and before it has noticed.
2. It is switched off within the new machine's first 30 s, so that the new one never notices.
3. The other host's disk is lost before the new machine's next poll, which is within a minute.

The warning of a duplicate [can also lapse](bug-duplicate-keys-tie.md), and the fence with it, and a restart lifts it for 30 s.

**Why it is open.** The fence was the attempt, and leaves this. The new machine cannot tell its start from an ordinary one. To cover the usual case, every host would have to wait some 45 s after every start before it says that it has caught up,
with a warning on every desk meanwhile. That would still miss an old machine that keeps its streams but cannot publish. It was not built.

`orBeforeEitherMachineHasNoticedTheOther` shows the loss, and is marked as expected to fail.
