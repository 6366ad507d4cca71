# A drop that full hosts could not open is called deleted, also once they have room

    Findings: new
    Status: fixed
    Test: RoomStoriesTest.aDropThatFullHostsHaveRefusedOpensOnceTheyHaveRoom, andIsCalledFullAndNotDeletedWhileTheyHaveTheirReserve
    Found by: a model testing b664abbb

**How it showed.** Other files had filled the hosts' disks when a mailbox was first opened. `open` gave a drop, whose senders got `not_found` until the next `open`.

**Cause.** The refusal of its registration was swallowed, so that a full mailbox can be read, and nothing tried again.

**Cure.** A registration and a card may use the disk's reserve, but for the room for reading, so senders get `peer_full`. If even that is refused, the mailbox tries again every 15 s, and `status` says so.

**What it costs.** About 2 kB of the reserve for each new drop. While hosts have no room even for that, senders still get `not_found`.
