# Strangers could take all of a mail host's watches

    Findings: K49, only its watches
    Status: fixed
    Test: WatchersTest
    Found by: a model reading the documents and the journal, at bac96f4a

A watch needs only a box and its credential, which anyone can make up. With 65,536 of them, owners' watches were answered at once, and their mail waited for polls.

**Fix.** Watches are counted by account: one for each tenant's registered drops, and one for all other boxes. A full host ends the oldest watch of the largest account. Refusing unregistered boxes lost: one tenant could still take all.
The test covers the table, and not a flood at a real host. **Cost:** one more read for each watch that is held.

**Related.** A revoked token [already writes](../../docs/protocol/mail.md) only what its erased mail pays for. [Two limits stay](strangers-fill-a-drop.md). All callers but a group's hosts share 2 MiB for responses, of which the stream that has held most for longest is ended.
And a drop is open to strangers by design, so those who pay can fill the strangers' quarter of it.
