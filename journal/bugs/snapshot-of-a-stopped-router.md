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

No second reader has checked this proof.
