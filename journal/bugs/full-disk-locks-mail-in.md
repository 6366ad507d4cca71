# Mail that has filled a disk cannot be read, since its index has no room

    Findings: new
    Status: fixed
    Test: IndexRoomTest.mailLeavesRoomForItsIndexAlsoAfterARestart, aDiskWithNoRoomForTheIndexIsEmptiedPageByPage
    Found by: a model testing b664abbb

**How it showed.** A one-copy mailbox filled the disk that also had `/var/tmp`. After a restart new mail took the room of its index. The mailbox then went offline every 12 s, and in 200 s only 7 to 57% of 142,000 messages could be read.

**Cause.** Mail left 1.5 MiB free, and the index needs some hundred bytes for each keyed message. One failed write made the whole index useless.

**Cure.** A file takes mail only if there is room for the index of all that it has. It holds that in `NAME.db-index`, which stays across restarts. For a disk that is full already, as b664abbb could leave it:

- A page that one place refuses goes to the next, and last to the heap. No place takes the room that acks need.
- The run does not index all letters ahead of its reader unless that fits, and it forgets a letter's rows once that is erased.
- Reading pauses while the last place is half full. Acks go on, and make room.

**What it costs.** A full disk holds fewer short keyed messages: each now counts 700 bytes more. The quota is as it was. A disk that was full already, with no room in a temporary folder either, can be emptied up to about 600,000 keys, since acknowledged keys take room in the index too.
