# A mailbox keeps a message that it stored too late, if it is killed before the undo

    Findings: new
    Status: open
    Test: MailStoreTest

**How it shows.** Found by a tester of the router, on real processes. The disk hangs in a sync for 65 s, and the router is killed just after that sync, before it has deleted the batch again. After the restart the message is shown, once, although it was stored after its 60 s: two runs of two.
The sender was told `unknown`, which is true. The harm is to whoever takes "not there after 60 s" for final. `norIsItShownAfterACrash` is expected to fail.

**Why no cure was built.** A receipt must follow the last write that decides whether a message is kept. Take two runs that are killed after that write. In one it was quick, and the receipt has left. In the other it hung past the deadline.
The disk holds the same bytes, since they were chosen before the write began. A start must keep the message in the first run, so it keeps it in the second. One more sync before each receipt only makes that sync the last write.
A sender's receipt cannot be asked for either, since the stream is gone. So a cure for this would lose confirmed mail.

[An error in place of the kill](bug-late-batch-outlives-an-error.md) is fixed.
