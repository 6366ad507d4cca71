# A mailbox keeps a message that it stored too late, if it is killed before the undo

    Findings: new
    Status: open
    Test: MailStoreTest

**How it shows.** Found by a tester of the router, on real processes. The disk hangs in a sync for 65 s, and the router is killed just after that sync, before it has deleted the batch again. After the restart the message is shown, once, although it was stored after its 60 s: two runs of two.
The sender was told `unknown`, which is true. The harm is to whoever takes "not there after 60 s" for final. `norIsItShownAfterACrash` is expected to fail.

**An argument that no cure exists.** A receipt must follow the last write that decides whether a message is kept. Take two runs that are killed after that write. In one it was quick, and the receipt has left. In the other it hung past the deadline.
The disk holds the same bytes, since they were chosen before the write began. A start must keep the message in the first run, so it keeps it in the second. One more sync before each receipt only makes that sync the last write.
A sender's receipt cannot be asked for either, since the stream is gone.

**The second reader does not agree that no fix is possible.** The argument shows that the *decision* to keep a message may reach the disk late. The promise is that the *message* is not stored late, and a second write does separate the two.
Write the batch and sync it. Read the clock, and only if there is time left, write a mark and sync that. Then send the receipts. A start deletes a batch that has no mark, none of which had a receipt.
If the first sync hangs, there is no mark. If the second hangs, the batch is kept, but it was on the disk in time: it is like any message whose receipt is lost. So nothing that was stored late is shown, and nothing that was confirmed is lost.

The rename of the witness already comes between each commit and its receipts, and could be that mark. But today a receipt is sent even if the rename fails, and a copy of the file may come without its witness.
This cure was not built: it has a start delete mail for want of a mark, so a mistake in it would lose confirmed mail, which is worse than this bug.

[An error in place of the kill](bug-late-batch-outlives-an-error.md) is fixed.
