# A desk was warned of a loss when one host was replaced and one then restarted

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Between two checks of a desk, a host was added, another was removed with a plain `publish`, and one of those that stayed restarted on its own disk. The desk said that mail may have been lost. None was, and T16 promises no alarm.
Found by a tester of the operator's tools, on real processes.

**Cause.** What two hosts know of their shared mail passes only between those two, and was in memory. Once one is removed, the other has nobody to inherit it from. A third host keeps its handover, but desks ignore those.

**Fix.** A host stores its own handovers in its database, and takes them back into its lineage at a start. Any copy of that file which has one also has the mail that it speaks of, so even an old disk tells the truth.
They are dropped before anything is given up as damaged. An only host stores none. `norDoesRestartingAHostAfterAnotherWasReplaced` failed before.
That needs the two to share no more mail after the removal, and so [a removed host's receipt must not count](removed-host-is-a-second-copy.md). [It still does if both have forgotten the removal](loss-beside-a-removed-host.md).

**Ideas that fail**, both by reasoning alone.

- Believing a third host's handover lets one hostile host hide a loss: it shows the handover, and withholds the mail from a host that has lost its disk.
- A restarted host could believe its own, shown by a peer, if its disk already knew of the removal. But that disk may have been emptied since, filled from the hostile host, and restarted again.

**Cost.** A second row in the table `directory`, written after each change of the directory once a host has been removed. An earlier program takes it for damage, and salvages the file without it.
A [replaced or damaged disk](false-warning-after-removal-and-new-disk.md) still raises the warning.

**Rerun.** The tester's story passes on real processes, with a restart of either host. The newsroom search passes 200 seeds.

**Attacked.** On real processes, restarting both hosts that stay raised no warning. With a tip on the removed host and one other, the desk was warned when that one came back with an old disk or without its files, though it restarted once more.
A damaged row of handovers, and a failed write of it, were only read. Nothing was found. The test that the cure changed is as strict.
