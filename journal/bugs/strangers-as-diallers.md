# Floodfills told any stranger the address of each router that started

    Findings: F3
    Status: fixed
    Test: StrangerAtFloodfillsTest

**How it showed.** One machine that only sent `SYNC` was asked to dial back nearly every router that started. Matching those times with
a lease set's start time gave it the IP address of a known destination. By never dialling, it also kept new servers from becoming relays.

**Cause.** The diallers were the last 16 endpoints that had asked the floodfill anything.

**Fix.** `DialBackServer` draws diallers by subnet from its registered relays, or else from its table, and dials them itself. A router
asks for at most three dial-backs at once, and then one every 2 s. [Dial-backs from a new port](wrong-nat-verdicts.md) made this
simple, since the first routers of a network no longer need later ones as diallers.

**What remains.** Whoever runs a share of the relays is that share of the diallers, as it is of the peers that a starting router asks for
its table and the time. For that reason I did not delay the check of a router with a saved result, which would also have kept an operator
who has just opened a port waiting. A relay's own start is public, by the date of its router info, and [that still unmasks its addresses](relay-restart-unmasks.md). A destination that must stay hidden
belongs on a client-only router, which asks for no dial-back.

**Cost.** A floodfill may need two handshakes for a request.

**Rerun.** Both tests, in virtual time. The attack was not run on real processes.

**Attacked.** A stranger is no longer told of any router. But the attack's aim is still reached for routers that are relays, from the public lists: 10 of 10 were found. That has [its own file](relay-restart-unmasks.md), and is open.
