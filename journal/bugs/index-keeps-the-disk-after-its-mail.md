# The index's file keeps the disk after its mail has been read

    Findings: new
    Status: fixed
    Test: IndexRoomTest.theRoomThatShortMailHasHeldGoesToLongMailOnceItIsRead
    Found by: a model trying to break the cure of full-disk-locks-mail-in

**How it showed.** Short keyed mail filled a disk of 64 MB, and was all read. `box.db-index` kept 60 MB, and long mail got `peer_full`.

**Cause.** The file shrank only down to its last page in use, and only for mail that had room already.

**Cure.** It moves its last pages into free slots, and shrinks before each batch is judged.

**What it costs.** It may hold 1 MiB too much, and shrinks only when the next mail comes.
