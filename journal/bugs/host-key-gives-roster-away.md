# A new host's key could put a removal into effect before the mail was copied

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found in an attack on the cure for [the request to catch up](catch-up-gives-roster-away.md). As there, but host 4 is added after host 2 is removed, and gives host 1 the roster from its key.

**Cause.** A host key held the signed roster that added the host, and whoever has that can publish it.

**Fix.** The key holds the terms, and the signature sealed under that of the roster before. The host learns that one only when it has been published, and can then publish nothing but its own addition.
This replaces the rule by which an honest host checked that its roster only adds hosts. Until it has a roster, it shows none to other hosts either.

**Options that lost.** With no signature at all, a host that has lost its disk could not introduce itself to others that have forgotten it, and desks would not be warned of what it lost.

**Cost.** An added host's key has version 3, which earlier programs refuse. A key that was made earlier still works and still gives its roster away, but its host no longer introduces itself.
A host introduces itself only to one that has the very roster before its own. If a renewal or another new host lies in between, it waits for `publish`.

**Rerun.** `norCanANewHostWithTheRosterInItsKey`, which failed before.

**Attacked.** By its author, by reading. Two new hosts that work together need the roster before the first of them. A new host has no signed roster that names it, so it cannot mislead `publish` about the one in use.

**Attacked again,** by a tester, on real processes. With the program from before the cure, the bytes of host 4's key, given to `publish`, removed host 2. Now they are no roster, and host 4 waits for `publish`.
Two added hosts joined with no `publish`, and each came back from an empty disk. Keys from two earlier programs worked after an upgrade, with `publish`, and after a lost disk. Nothing was found.
