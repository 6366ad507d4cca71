# A one-copy mailbox did not notice that its disk had gone back to a snapshot

    Findings: K2
    Status: fixed
    Test: RollbackTest.soIsASnapshotOfTheWholeDisk, alsoAfterARebootIfTheMailboxWasInUse; SpoolTest.andASnapshotFromBeforeThereWasOne
    Found by: a model reading b664abbb

**How it showed.** Mail that was `held` since the snapshot was gone, and read mail came again. `unbroken_since` stayed, and nothing warned. The loss itself [has no cure](one-copy-is-lost-with-its-disk.md).

**Cause.** All the evidence was on that disk, which is bit for bit that of a machine which was switched off at the time of the snapshot.

**Cure.** `SnapshotWitness`, on Linux. The machine's memory has the file's count of changes, which settles every start until the next reboot. After one, a dirty mark says whether the file was in use.
If it was, this is a snapshot or a power cut, and the mailbox says so, as hosts do after [a shared power cut](power-cut-counts-as-a-break.md). [One case is left](snapshot-of-a-stopped-router.md).

On real processes, with an ext4 image that was copied and put back, both kinds of snapshot were told of, and neither a kill nor an orderly reboot was. A reboot there only emptied the router's runtime folder.

| option that lost | why |
| --- | --- |
| Floodfills, by the address's last lease set | It lives for 24 s, and a rollback takes longer |
| A second witness on another disk | It goes back too with a virtual machine, and leaves a lasting trace |
| A reader that stays up, and gives back the file's count of changes | A new field in the socket and three libraries, for a reader that outlives the rollback. On the same machine, the memory does that for it |
| A dirty mark on machines with no such memory too | Every killed process would warn for a week |

**What it costs.** A power cut [now changes `unbroken_since`](power-cut-passes-for-a-snapshot.md), and warns for seven days, though it loses nothing. So does a kill, if the memory is gone before the next start.
Until the next reboot, each such mailbox leaves a folder of 8 KiB in `/dev/shm`, whose name says nothing of it. Each commit writes one page there, which was not timed.
