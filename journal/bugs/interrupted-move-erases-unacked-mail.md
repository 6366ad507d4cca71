# A move that was resumed lost keyed mail to its resends

    Findings: new
    Status: fixed
    Test: HostedMailTest.aMoveThatIsResumedPinsNoResendOfWhatHadMoved
    Found by: a model testing stored mail, at f14d457b

A file has keyed messages and, on another stream, their resends, which an ack has passed over. The router is killed in a move, between the two. After the next start neither was ever shown.

**Cause.** The second try skipped what had moved, took the resends for first copies and pinned them. Their note hid them, and their pins hid the originals.

**Fix.** A move meets the keys of every parcel of the file, moved before or not. It costs no call to the hosts.
