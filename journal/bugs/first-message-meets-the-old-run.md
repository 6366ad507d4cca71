# Among few relays, the first message to a restarted destination can fail though it is ready

    Findings: K80
    Status: open
    Test: FewRelaysTest.andByTheFirstMessageAfterItIsReady (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** With four or five relays left, a destination restarts and publishes. A sender that never spoke to its old run gets `peer_restarted`. Its next message is delivered within the 45 s. The test asked for the first one until ee652a8f.

**Cause.** A replica that has become the receiver's guard is not sent the new lease set, and serves the old one for up to 24 s. The sender has then sent data to the old run, and must not send it again.

No promise is broken, since promise 3 allows that record and the failure is explicit.

**Not tried.** Sending no data before the peer has answered, as for slots, would cure it, at a round trip for every stream.
