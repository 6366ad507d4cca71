# A crowd of clients that starts with a new network fills its few guards, and keeps them

    Findings: new
    Status: open
    Test: none

**Shown once**, by the first run of [`million`](../measurements/million.md) with 5,200 routers: 87% of builds were refused, and 1,297 messages timed out. Clients that start while only the floodfills are listed draw those as guards,
and leave one that refuses only after a day.

The router was not changed. "Let a scenario's devices join a network that has formed" moved the clients' start instead, so no scenario shows it now. To see it, let `Planner.isOneOfManyDevices` be true only for sleepers.

Leaving a full guard sooner would let an attacker force new draws. A client could instead keep its guards provisional while the list of relays is still growing fast.
