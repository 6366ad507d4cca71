# A removal that is published late can hide a loss on a host that a spare folder added

    Findings: new
    Status: fixed
    Test: SpareFolderTest

It takes two copies of the administrator's folder that are both used, and the loss of both copies of a letter. To avoid it, `adopt` before `add-host`.

**How it shows.** Found by the second reader of [the cure for a spare's host](spares-host-hides-a-loss.md), by reading, and shown in one process only. It breaks T15.

1. One copy adds host 3, and later signs its removal, but does not publish that.
2. A spare that never knew host 3 then adds host X, under a number at least as high, and only afterwards adopts and publishes.
3. Hosts 3 and X confirm a tip, and both lose their disks.
4. The first copy adopts and publishes, so host 3 leaves. A reader whose checkpoint is older than X, and who looks only now, is not warned.

**Cause.** X's key does not name host 3, and the roster lists the removal before the addition, by number and by time. So the reader takes it that the two never met. A roster says when a change was signed, and not when it came into use.

**Attempts.** Comparing numbers and then times were built, and leave this. These were weighed by reasoning alone:

- *`adopt` could list the removal again, under its new number.* A spare that replaces a dead host before it adopts would then alarm every earlier source.
- *A reader could distrust a removal whose number two rosters share.* So would any spare that had been renewed while the other copy removed a host.
- *X could show which removals its key lists.* That would be exact, but changes the protocol.

`orHadSignedThatEarlierAndPublishedItOnlyAfterwards` builds the last roster, and is marked as expected to fail.

## On the store

All of the above is about the hosts of `179b17f6`. On [the store](../decisions/newsroom-on-the-store.md) nothing is inferred from when a change was signed. Two empty disks close the newsroom, and accepting that warns every reader: `orHadSignedThatEarlierAndPublishedItOnlyAfterwards`.
