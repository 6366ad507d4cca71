# A flood of new streams fails other people's first messages

    Findings: new
    Status: open
    Test: NewStreamFloodTest, verify/siege/run

A stranger who opens some hundreds of streams a second to one address makes many first messages to it fail with `peer_full`, for as long as the stranger pays the proof of work.
The senders are told, and nothing is lost in silence.

**How it showed.** [The siege](../verify/siege/README.md) confirmed 583 of 600 messages. Its `streams` attack alone failed 30 of 72. In the test, 250 streams a second
fail 11 of 20, and 40 a second fail none.

**Cause,** as traced in the test:

1. The flood [fills the destination's places](bug-idle-streams.md). `PowDifficulty` then admits 50 session inits a second, and asks for 10 bits of work.
2. `ShareController` takes 100 paid session inits a second, of which any is dropped, for an overload. It lowered the published share from 255 to 25 in 15 s.
3. Only honest senders respect the share. `SessionInitPacer` bars those whose rank is above it, and fails them after 9 s. Those that are not barred compete with the flood for the 50 places.
4. The effort rises by two bits in 10 s, so the first rounds cost the stranger almost nothing.

The real routers were not traced. That their failures have the same cause is inferred, from the same reason and a like share of failures.

**To try next.** No cure was tried. While the places are full, leave the share alone, and admit session inits in order of their work, as Tor's onion services do.
An honest sender can then outbid a flood, but must wait for its solution: [the same obstacle](surge.md#a-flood-that-bars-newcomers) stopped an earlier attempt.
