# On a full disk, a mailbox could not delete many short messages at once

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by a tester of the core, on real processes. 600 messages of two bytes lay between longer ones, and mail had filled the disk. One `ack` for all of them got `storage` at every try, against R26.

**Cause.** The steps of a deletion were sized by the rows' bytes, but the journal takes a whole page for each row.

**Fix.** A row counts as a page more than its data. `manyShortMessagesAreDeletedOnADiskWithLittleRoomForAJournal` failed before.

**Rerun.** The tester's script now passes on a real full disk.

**Cost.** On a full disk there is a sync for every 64 messages.

**Attacked.** By reading only: each step is a transaction of its own, and the reader is answered after the last. Nothing was found.
