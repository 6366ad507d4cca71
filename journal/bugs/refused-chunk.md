# A host said that it had caught up while it lacked a file

    Findings: G4
    Status: fixed
    Test: HiddenTipsTest, UnjudgedStoriesTest

**How it showed.** A host that had lost its disk was copying a file when its peer was unsure of the time for two seconds. It then showed no warning. The operator
replaced the other disk, as the guide allows, and the file was gone.

**Cause.** `Replicator.copySome` took every refusal, and every bad response, to mean that the peer had no more of the item. But a host answers `storage failed` after any
failure of its disk or its clock.

**Fix.** Only `not held` and `deleted` end the wish for an item. After any other answer the item stays wanted, the other items have their turns, and it is asked for again.

**Cost.** A host that gives altered chunks keeps its peers from saying that they have caught up. It could do that before, by not answering.

**Rerun.** `aHostThatWasRefusedOneChunkHasNotCaughtUp` and `aPeerThatIsBrieflyUnsureOfTheTimeDoesNotEndTheCopyingOfAFile`, which both failed before. The bug was never shown on real processes.

**Attacked.** By reading: every other way in which `Replicator` passes over an item, and whether one refused item can hold up the rest or spin. Nothing was found, unless both of a host's clocks are days behind.
