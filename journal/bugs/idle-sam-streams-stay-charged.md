# Quiet SAM streams used up the buffers of all

    Findings: new
    Status: fixed
    Test: SamFaultsTest.quietStreamsHoldNoneOfTheSharedBuffers
    Found by: a model testing the connectors, at bac96f4a

**How it showed.** After 62 streams that had each written 40 kB during a name's lookup, every new one was reset.

**Cause.** Input was charged only when its socket became ready, and the stream took it at another time.

**Fix.** Taking input settles its charge. It cost nothing.
