# Messages to addresses that had lately gone held up all others

    Findings: new
    Status: fixed
    Test: OutcomesTest.alsoIfFloodfillsStillDoubtThatTheyHaveGone, OutcomesTest.butUploadsToOneThatMayBeRestartingDoNotEndEachOther
    Found by: a model that tried to break b0cf2352a, before its release

**How it showed.** An application wrote over 10 MB to addresses that had left one to ten minutes before. All its other messages, even those of an open chat, then waited 19 to 26 s for each 8 MB.

**Cause.** Such messages [gave up their memory](offline-addresses-block-live-ones.md) only once floodfills were sure of the absence. They now [doubt it for ten minutes](../decisions/ten-minutes-of-doubt.md), so only eviction was left, after 20 s.

**Cure.** Two empty lookups in a row are enough, if such streams [hold 2 MiB](busy-sender-drops-a-restarting-peer.md), and a stream to another peer can send nothing for want of that memory. The outcome is `not_delivered`, and does not say that the address is offline.
Before that threshold was added, the slowest line of the same real chat took 2.8 s, and no message to an online address failed (one run).

**What it costs.** While 8 MB wait and other peers' messages are held up, a new stream no longer waits for an address that is restarting.
