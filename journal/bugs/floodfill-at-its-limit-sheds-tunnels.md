# A floodfill whose limit leaves it no room asks its tunnels to leave

    Status: open
    Test: RoomShortageTest.noHopLeavesIfTheFloodfillsHaveNoRoomEither (expected to fail)
    Found by: a model that moved records to keepers, through that class's fixture

**How it shows.** In virtual time, relays have their limits lowered to 1 kbit/s, so each sends only what its accepted tunnels need. A destination is then told that hops are leaving, and may fall to one tunnel each way, since nobody has room for others.

| limited, of twelve plain relays and four floodfills | seeds of five on which a hop left |
| --- | --- |
| the plain relays | 0 |
| those and the two keepers | 3 |
| those and the two other floodfills | 2 |
| all | 5 |

Before [records gathered on keepers](../decisions/records-or-addresses.md), the class passed on its one seed with all of them limited. Other seeds were not run then. Its other cases now limit only the plain relays.

**The cause, by reading.** A relay's ceiling covers its tunnels, but not its work as a floodfill. Its line fills, and `LoadShedder` asks its tunnels to leave. That is explicit, as promise 5 asks.

**To try.** Count a floodfill's replies in what its ceiling must cover.
