# Handshakes had bounds for each destination, and none for the router

    Findings: new
    Status: fixed
    Test: HandshakeMemoryTest, MemoryPlanTest

**How it showed.** By reading, while adding up what is left of [D3](ack-records-fill-the-heap.md). A flooded destination may keep 8 MB of
pending datagrams and 20 MB of replay caches, and a router may have 64 destinations.

**Cure.** They all draw on one `SharedBuffer`, the `HANDSHAKES` part of the `MemoryPlan`. A pool of pending datagrams evicts its own
when it has no room. A replay cache must never be cut, so its destination admits only 50 session inits a second, with proof of work, until a key is erased.

**Cost.** One destination's replay caches reach their part after some 600,000 session inits within their keys' lives. A cache may
pass its part by one doubling, of at most 2 MB. Nothing was run on real processes.

**Attacked.** By reading: a shortage slows admission, and never drops a tag, so it lets no replay through. Nothing was found.
