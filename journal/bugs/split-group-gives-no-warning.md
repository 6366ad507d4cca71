# After a double fault, a superseded machine can split the group without a warning

    Findings: K36, C1
    Status: open
    Test: StoreSearchTest.aReaderOfTwoMachinesThatHaveNotHeardOfTheirTwinsIsWarned
    Found by: a model reading the documents, at bac96f4a

The model and the store's judge claimed nothing after a double fault once any seat had had two machines. Any replacement, however long ago, thus excused a silent loss.

**That exception is gone.** Without any, `seats.pml` holds for double faults among four machines, in 14,181,955 states. It fails in the ways below. In each, a client hears from a machine that *still serves, unaware of its successor*.
With only those reads and writes excused (`-DSPLITS`), it holds among five, in 39,629,748 states. Both searches had three starts, and used hash compaction. The judge excuses the same.

1. **Two superseded machines.** One host is replaced and another gets a twin from a backup, while the two originals are cut off. They go on serving, and match. A reader who reaches only them lacks what the others confirm.
   Nothing can cure this: they get the same packets as if the third host were down, and must then serve. Leases would not help, since the two would renew each other's.
2. **The same, the other way round.** Two old disks open beside the replaced host, and tell of a break. The first group then confirms a record, which is later than that break.
3. **A host that was no donor** (`-DGOSSIP -DSPARES=1`). Host A is cut off and replaced by A'. Both others go back to disks from before that, and catch up from A. A confirms a record with one of them.
   When A' meets them, it matches the other at once, and lacks the record until its copier has fetched it. Nothing is lost, but a read in those seconds is short.

**The third has a cure that was not built.** Let two answers match only if one of the two hosts has caught up from the other's run, and let a host that finds neither peer so related begin a new run.
That needs a field in every response, so hosts could not be upgraded one at a time. Doing it within the host, by answering as one that is catching up once both peers have restarted, would close a healthy group whenever one of those dies before it has been copied from.

A superseded host that is a former is copied from once it is reached. An older twin is not, so what it alone has is lost with it.
