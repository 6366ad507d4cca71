# A reboot into a snapshot of a stopped router gives no warning

    Findings: K2
    Status: no fix is possible
    Test: RollbackTest.orIfItWasNot (expected to fail)
    Found by: a model reading b664abbb

**How it shows.** A router is stopped, and a snapshot of its disk is taken. It runs again, and its one-copy mailbox confirms mail. The machine then reboots into the snapshot. That mail is gone, and `unbroken_since` stays.
So it is for a virtual machine that goes back with its memory, and for any snapshot on macOS and Windows. [Other snapshots are noticed](snapshot-gives-no-warning.md).

**Why no fix is possible.** Take a second machine that was switched off at the snapshot, and has only now been switched on. Its disk and its memory are the same. [The network need not know better](mailbox-one-copy.md), since the half of it that is up may not have seen the run in between.
So the mailbox says the same on both. To warn on the first, it must warn after every orderly reboot, and a warning that always comes tells nobody of a loss. A limit on the time for which the machine was off would do that to every laptop, each morning.

The operator does know. Deleting `NAME.db-change-N` before the start makes the mailbox tell its reader.

**A second reader, a model that wrote none of it: the proof holds for a reboot,** and for a virtual machine that goes back with its memory. These were tried, by reading:

| way out | how far it goes |
| --- | --- |
| A count of starts in the router's peer backup | Guards keep one for minutes, so it would show only a rollback that follows at once. Those guards may be down |
| A TPM's counter, an EFI variable, or a virtual machine's generation id | They need root, many machines have none, and a hypervisor's snapshot takes the first two back too |
| The file's inode and time of birth | A snapshot of the block device keeps both |

Each shows some rollbacks, and none shows all. **It does not cover a snapshot on macOS or Windows with no reboot.** Their memory outlasts a process too, and `BootMemory` merely has no form for them. Routers are supported only on Linux, so that was not built.
