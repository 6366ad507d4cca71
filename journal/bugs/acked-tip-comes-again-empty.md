# After an interrupted move, an acknowledged message's resend was shown with no data

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveThatIsResumedBringsAgainTheKeysThatASweepHasErased
    Found by: a model testing the fixes to stored mail, at aad158ec

A move's first try brings an expired key, but not yet the resend that needs it. Another router's sweep erases the key.

**Cause.** [An earlier fix](moved-keys-are-not-loaded.md) gave all tries within an hour the same positions for keys, so the second met a tombstone. The resend's data [had been erased](acked-text-stays-in-the-file.md).

**Fix.** Those positions again depend on the keys' floor, which a sweep raises.

**A lead, by reading.** If salvage loses a key, its emptied resend would be shown with no data.
