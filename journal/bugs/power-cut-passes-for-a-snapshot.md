# After a power cut, a one-copy mailbox warns that it may have lost mail

    Status: no fix is possible
    Test: RollbackTest.aPowerCutIsNoAlarm (expected to fail), andItsWarningDoesNotSayThatThereWasACopy
    Found by: the model that [made snapshots noticed](snapshot-gives-no-warning.md), as that cure's cost

**How it shows.** On Linux, after a power cut, `unbroken_since` changes, and the mailbox warns for seven days. Nothing is lost.

**What is mended.** The warning began "was started from a copy, or empty in place of a lost file", which was false then. It now names a power cut among the things that may have happened.

**Why the two cannot be told apart.** A snapshot of a running machine's disk is made to be just what a power cut at that moment would leave. After a reboot, the memory is the same too. The two differ only in whether the router ran in between, and nothing that it can reach is sure to know.

| evidence | why it is none |
| --- | --- |
| The file system's journal, or the system's log | They are on that disk, and show an unclean end in both cases |
| A short time between the last sign of life and the boot | It bounds how much mail can be lost, and never makes that none. A rollback can take less time than a power cut |
| Clearing the dirty mark while the mailbox is idle | Most snapshots are taken then too. It trades this warning for a silent loss |
| Floodfills, or senders | A record lasts for seconds, and senders keep nothing |
| A counter in a TPM or in the firmware | It would do, where there is one and the router may write to it. A router runs without such rights |

So the mailbox must warn of both or of neither. It warns of both, since "may have" is true and silence would not be. A mailbox with hosts is not affected by its router's power.

**A second reader, a model that wrote none of it, agrees.** It tried a guard's word on when it last heard the router, to compare with the disk's last sign of life. That is the second row again, since mail can be confirmed between two such signs, and the guards may be gone.
