# Ids that begin alike make a hash table slow

    Findings: new
    Status: open
    Test: none

`Id.hashCode` uses the first eight bytes. The class says that a table stays fast all the same, since ids are comparable. But `HashMap` orders colliding keys only if their class `C` itself declares `Comparable<C>`, and each kind of id inherits `Comparable<Id>`.
So a peer that can choose ids which a router keeps in a hash table can make each lookup visit all of them. That is by reading. Which tables a peer can fill was not surveyed.

**How it showed.** All drops' boxes begin alike, and [two tables at a mail host](../decisions/many-drops-at-a-host.md) were long lists. Those two are mended.

**To try.** Hash all 32 bytes under a secret of the process, or have each kind declare its own `Comparable`. The first changes the order of iteration, and so every seeded simulation.
