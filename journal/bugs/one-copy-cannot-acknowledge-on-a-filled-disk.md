# A one-copy mailbox cannot acknowledge on a disk that other files have filled

    Findings: new
    Status: fixed
    Test: IndexRoomTest.mailIsAcknowledgedOnADiskThatOtherFilesHaveFilled
    Found by: a model testing 4498513b

**How it showed.** Every `ack` got `storage` until the disk had room, so reading could free none.

**Cause.** The room for acks was only left free, so any other file could take it.

**Cure.** The mailbox also holds 1.5 MiB as a file, and gives up 256 KiB whenever SQLite finds the disk full for a fact or an erasure. It fills that again before it takes mail.
The hosts' ballast, which is inside the database, was not used: it would make every mail file 3 MiB long, and each copy of one.

**What it costs.** 1.5 MiB for each mailbox that has had mail. A program that goes on filling the disk can take each piece as it is freed.
