# Reading short keyed mail uses up the room that full hosts have kept for it

    Findings: new
    Status: fixed
    Test: FullHostsTest.shortKeyedMailLeavesRoomForItsReading
    Found by: a model testing b664abbb

**How it showed.** Short keyed messages, each on a stream of its own, filled three hosts. Reading them used up the 12 MiB that were left, and the rest could be neither read nor acknowledged.

**Cause.** A short letter's pick, ack and key take more than its tombstone frees. The room for that was a constant, and the need grows with the mail.

**Cure.** A host counts 1 KiB for each stored letter, and twice its first 16 KiB, and new mail leaves that free too.

**What it costs.** A disk holds about a third as many short letters, and 3% fewer of 1 MiB. The quota is as it was.
A host cannot see how many messages a long letter has. So long batches of very short keyed messages, each acknowledged alone, can still need more. And a disk that b664abbb has filled with short mail may need more room before all can be read.
