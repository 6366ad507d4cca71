# Whoever knew a `.b32.i2p` name could keep its application from starting

    Findings: H11
    Status: fixed
    Test: SquattedAliasIT, SamFaultsTest

**How it showed.** A stranger filled the name's slot, and `SESSION CREATE` with that key never got a reply.

**Cause.** The reply waited for the alias to be stored, with no timeout.

**Fix.** Once the leases are published it waits at most 10 s for the alias. After 55 s without leases the session is closed, and the reply is `I2P_ERROR`.

**Cost.** A client that starts before its router has joined may have to ask again.

**Rerun.** `SquattedAliasIT`, on real processes.
