# A group with arbiters closed for good when one of them lost its disk

    Status: fixed
    Test: FullHostsTest.andIfOneOfThemThenLosesItsDiskOrIsReplaced; verify/models/seats-arbiters.pml
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** b664abbb had filled hosts of 40, 44 and 80 MiB. After the upgrade the two smaller were [arbiters](../decisions/arbiters.md). One of them lost its disk, or was replaced by a machine as small. None of 59 messages could then be read, though all three ran and the largest had everything.

**Cause.** A host with an empty disk neither offered to be an arbiter nor counted as a donor. The others wait until it has caught up from both, and it had no room for that.

**Cure.** It offers too, and so the largest begins a new run. That one then counts it as a donor, as long as its own disk and the third's are not empty. It ends up with the union of the same three disks as the empty host would have had, and tells of a break. The empty host is still no arbiter.
The model holds with that rule: in 126,449 states, and in 25,046,916 with three starts. It also holds if two empty disks count, but that is left to the operator, as before.

**What it costs.** Until mail has been read, the group stays open only while the largest host and its one arbiter both run.
