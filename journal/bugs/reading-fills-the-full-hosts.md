# Reading short keyed mail uses up the room that full hosts have kept for it

    Findings: new
    Status: fixed
    Test: FullHostsTest.shortKeyedMailLeavesRoomForItsReading, longBatchesOfTinyKeyedMailTakeNoMoreRoomOnceTheyAreRead
    Found by: a model testing b664abbb

**How it showed.** Short keyed messages, each on a stream of its own, filled three hosts. Reading them used up the 12 MiB that were left, and the rest could be neither read nor acknowledged.

**Cause.** A short letter's pick, ack and key take more than its tombstone frees. The room for that was a constant, and the need grows with the mail.

**Cure.** A host counts 1 KiB for each stored letter, and twice its first 16 KiB, and new mail leaves that free too.
A host cannot see how many messages a long letter has. Their picks and keys together can be twice as long as the letter, so the reader erases spent picks after every 8,192 keys, and not only every hour.

**What it costs.** A disk holds about a third as many short letters, and 3% fewer of 1 MiB. The quota is as it was.
Erasing picks takes up to four round trips, of which the reader waits for two.
Keyed messages of under 30 bytes in long batches still grow a little if each has an ack of its own. And [a disk that b664abbb has filled](old-short-mail-cannot-all-be-read.md) may need more room.
