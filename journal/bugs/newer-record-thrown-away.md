# A sender was sent to a dead run, though a floodfill had answered with the new one

    Findings: K7, K85
    Status: fixed
    Test: NewRunLookupTest, MailHostsIT
    Found by: CI, at bac96f4a; the cause by a model reading that commit

**How it showed.** `MailHostsIT` now and then got `peer_restarted` for the first message after a mailbox's move, though it had looked the address up since.

**Cause.** A lookup asks two floodfills, and ended with the first valid record. If that was the dead run's, the other's newer record was thrown away, and the dead one stayed in the cache for up to 24 s.

**Fix.** A late record with a higher version replaces the cached one. The socket's `lookup` hears all floodfills of its round before it answers. Both cases of `NewRunLookupTest` failed before.

**Cost.** `lookup` takes as long as the slower of two floodfills, or the round's timeout if one is dead. A stream's own lookup still ends with the first answer. A late record costs one more signature check, only if it claims a higher version.

**What is left.** Both floodfills can have the old record, or a stream can have sent before the second answers. Promise 3 allows that for 30 s, and the outcome is explicit.
So `MailHostsIT` looks up until the version is the new run's, and still accepts no failure after that. Keeping the destination across a move would spare moves, but not restarts, and was not built.
