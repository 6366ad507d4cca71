# One address could hold all of a bridge's sessions

    Findings: new
    Status: fixed
    Test: BridgeTest
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

**How it showed.** By reading. In the test, 32 sessions were resumed from one address, which may have 16.

**Cause.** A session was counted for ever against the address that had opened it, and only while it was connected. So whoever had the card and two addresses could open sessions from one,
let them linger, and resume them all from the other.

**Fix.** A session that gets a connection after having had none is charged to that connection's address.
