# The relays of one test shared a cipher, and now and then crashed

    Findings: new
    Status: fixed
    Test: ClientRouterTest

**How it showed.** Found by CI: a relay of `ClientRouterTest` had stopped with a `NullPointerException`. With 60 copies of that test at once, two of about 1,000 runs stopped a relay because a new link had the id of another. 32 more could not bind a port, and at least one never ended.

**Cause.** Both faults were in the test's `LoopbackRelays`. It gave one `SodiumCrypto`, which belongs to one thread, to all of its routers. They overwrote each other's buffers, which spoils packets and repeats random numbers: four threads that shared one drew 26 to 55% duplicates, and none with one each. A repeated call id would throw that exception in `PeerRpc`; CI kept no stack trace to prove it.
It also chose each port by binding it, closing it and binding it again. Another socket may take the port between, and a child process that is just starting may still hold it.

**Fix.** Each relay has its own cipher, and keeps the socket that the system gave it. No limit or assertion changed. The four tests on live relays then passed 139 times each, 40 at once on nine cores. The programs themselves share no cipher between threads.

**Cost.** None. **Wrong guess:** earlier failures of this test were put down to [stalls](stall-hides-a-far-end.md) alone. Spoiled packets may have had a part in them.
