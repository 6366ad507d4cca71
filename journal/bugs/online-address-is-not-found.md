# Three more ways in which an address that was online was `not_found`

    Findings: K39
    Status: fixed
    Test: FalseDenialTest, AliasTest, AliasStoreTest
    Found by: a model reading the documents and the journal, at bac96f4a

Each was shown in virtual time. The invitations were also run on real processes, where a first cure failed: it kept only the last one given and the last that had worked, and the revoked one was both.

| how it showed | cause | fix |
| --- | --- | --- |
| Of 400 lookups that began after an address was ready, 42 were denied, at a reader on a slow line | They joined a lookup whose denials were already on their way | A request that joined gets a new lookup in place of the denial |
| After a revoked invitation, a good one's site was not found. Of two streams opened together with two invitations, both entered as the second reader | A destination had one invitation for each site, and read it when the lookup began | A stream or lookup keeps the invitation that it came with, and the cache is keyed by it. A bare address tries the last four given |
| A `.b32.i2p` name whose slot strangers had filled was "not found" | A full slot counted as a denial | It is none, so the lookup times out. A floodfill that has just refused a slot is unsure. Denials of yesterday's slot are dropped at midnight, which has no test |

Trying all of a destination's invitations for every request was simpler, but would let a revoked reader in under another's name.

**Cost.** Among overlapping requests for an absent address, `not_found` takes up to two lookups. Whoever fills floodfills with aliases makes unknown names time out.

[A partition](not-found-in-a-partition.md) and [the squatter's denial of service](squatted-name-leads-nowhere.md) remain.
