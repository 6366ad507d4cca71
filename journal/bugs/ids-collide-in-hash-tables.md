# Ids that begin alike make a hash table slow

    Findings: new
    Status: fixed
    Test: ModulesTest

`Id.hashCode` uses the first eight bytes. The class said that a table stays fast all the same, since ids are comparable. But `HashMap` orders colliding keys only if their class `C` itself declares `Comparable<C>`, and each kind of id inherited `Comparable<Id>`.
So a peer that can choose ids which a router keeps in a hash table can make each lookup visit all of them. That is by reading.

**How it showed.** All drops' boxes begin alike, and [two tables at a mail host](../decisions/many-drops-at-a-host.md) were long lists. Those two are mended.

**Fix.** Each kind of id declares its own `Comparable`, and so do `Endpoint` and `Contact`, whose hash codes anyone with an IPv6 network can choose. The test holds every present and future kind of id to that. No attack was timed.

Hashing all 32 bytes under a secret of the process was rejected: `core` has no statics, and it would change the order of iteration in every seeded simulation.

**Other keys,** by a search of the fields in `core`, `node`, `store` and `daemon`. Numbers, strings, `Position`, `RecordKey` and `Neighbour` were ordered already. Three small caches have keys of `ByteBuffer`, which has the same flaw:
`RouterKeyCache`, `VerifiedRouterInfos` and a mail host's known chains. Each entry there costs the router a check of a key or a signature, and they were left. So were sets of `RouterInfo`, whose hash code is a public key's.
