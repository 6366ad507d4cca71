# A replayed link initiation delivered frames twice

    Findings: X3
    Status: fixed
    Test: RefusedZeroRttTest

**How it showed.** A responder refused an initiation's 0-RTT frames, because its clock was not synchronised, and the dialler sent them
again. After the link had ended, an observer's replay was accepted. Garlic's own replay window hid this from applications.

**Cause.** `ZeroRttReplayFilter` remembered a link id only if it accepted the frames.

**Cure.** It remembers every id whose initiation names a live 0-RTT key. The same gap remained when its table was full. So after an
id could not be remembered, it refuses all 0-RTT frames for 75 s, by when that initiation is stale.

**Cost.** After a flood of 65,536 handshakes, new links take a round trip longer for 75 s more. Only unit tests were run.

**Attacked.** By reading: a full table, a suspend, a rotation and a restart. Nothing was found while the dialler's clock is within its stated error.
