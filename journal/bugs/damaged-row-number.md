# A damaged row number makes a host erase two letters, or never catch up

    Findings: new
    Status: fixed
    Test: FlippedBitTest, DamagedHostTest

**How it showed.** Found by the second reader of [the cure for a damaged index of bodies](damaged-tombstone-stops-host.md), on real processes, twice for each case. It is older than that cure. One bit flips in a row number in host 1's index of bodies, and host 2 loses its disk.
If the entry then names another letter, both are erased, and the desk is told that mail may be lost. If it names no row, neither host catches up. If host 2 keeps its disk, every tip arrives, but host 1 had not caught up after 70 s.

**Cause.** The host rebuilt that index only if a body was absent. It took a wrong body for a damaged one, and erased through the same index.

**Fix.** A body is given up only if the whole structure is sound. Otherwise the database is made anew. [The cure for damaged ids](damaged-id-erases-sound-mail.md) has the details, the cost and the reruns.

**Attacked.** Both cases, and a bit in an id, were run again on real processes by a second reader, and held. The finds are [with the cure](damaged-id-erases-sound-mail.md).
