# A new network's destinations lacked tunnels for minutes after there was room

    Findings: new
    Status: fixed
    Test: RoomShortageTest

**How it showed.** Two minutes after 200 simulated routers had started together, they had 19 to 24 tunnels each, and not 30. The p99 of their first messages was 2.1 s, and not 1.4.

**Cause.** The first few relays were full for some seconds. A shortage of room then lasted three minutes, and a second pool that had been refused was not built until a message waited for it.

**Fix.** A tunnel with no nearly full hop ends the shortage, and lets the second pool try again. [The decision](../decisions/room-for-tunnels.md#a-shortage-that-outlasted-its-cause) has the figures.
