# A mailbox showed a message that it had stored too late, if the undo failed

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by a tester of the router, on real processes. The disk hung in a sync for 65 s, and then gave one I/O error. The sender had been told `unknown` at 52 s. A reader was shown the message after its 60 s, in three runs of four.

**Cause.** A batch whose sync ends late is deleted in a second transaction. If that failed, nothing remembered it.

**Fix.** The store remembers the batch until it is deleted, also if its own commit reported an error. Until then no reader is shown it, and nothing is stored, since its keys would confirm a message that is about to go. The deletion is tried again every second.

**Rerun.** The tester's case showed nothing late, in two runs with the error at the places that had shown it.

**Tests.** `aLateMessageThatCannotBeDeletedAtOnceIsNeitherShownNorConfirmedByItsKey` fails without the cure, and so does `aLateMessageThatCouldNotBeDeletedGoesOnceTheDiskWorksAgain` in `MailboxesTest`.

**Cost.** Senders get `peer_full` until the deletion succeeds. [A restart before then](late-batch-outlives-a-crash.md) was a bug of its own.

**Attacked** by a second reader, on real processes. The tester's case showed nothing late, in two runs. On a disk that mail had once filled, the deletion never fitted, and [the mailbox refused all mail](late-batch-blocks-a-full-disk.md). That is fixed.
