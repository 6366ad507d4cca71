# Two guards whose builds all failed kept a source from drawing a third

    Findings: new
    Status: fixed
    Test: GuardSetTest

**How it showed.** Found by the second reader of [the cure for partitions](partition-stops-a-desk.md), which caused it, in virtual time. The lowest four of twelve relays were dead. The next two answered the source, but lost all packets of 200 bytes or more from other relays.
In four runs of four the source had no tunnel after three minutes. Without that cure it had them in ten seconds.

**Cause.** It draws no higher guard while two work, and a guard counted as working unless it was down, refused, or carried nothing. Two that fail alike are not skipped for their failures either, so hostile ones could also have failed each path whose far end was not their own.

**Fix.** A guard with a count of six failures no longer counts as one of the two. It keeps its place, so there are no more draws than before that cure. `norWithTwoWhoseBuildsKeepFailing` failed before.
The source now has tunnels after 16 to 24 s in all four runs. Two then delivered. Two said that there is no safe way, as [they may when the lower half is missing](partition-hides-the-lower-half.md). It was not run on real processes.

**Cost.** Builds fail in a partition too. Of 80 desks among 14 relays, two were refused after a cut of a random half, where none had been. A limit of 2.5 failures refused seven.
