# A file that long mail has once grown has no room for its index

    Findings: new
    Status: fixed
    Test: IndexRoomTest.aFileThatLongMailHasGrownTakesShortMailOnceItIsRead
    Found by: a model trying to break the cure of full-disk-locks-mail-in

**How it showed.** Long mail filled a disk, and was all read. After 20,700 more short keyed messages, each acknowledged at once, the empty mailbox gave `peer_full`.

**Cause.** A mail file never shrinks, so the index's file could not grow, and mail was taken only if that held all the room.

**Cure.** The temporary folder, and half of the index's room on the heap, count too.

**What it costs.** If the temporary folder is on the same disk, such a mailbox still has room for only about 45,000 unread keyed messages, or 300,000 keys, until its disk has more. `VACUUM`, with the router stopped, gives the file's free pages back.
