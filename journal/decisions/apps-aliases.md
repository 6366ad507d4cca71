# Finding a destination from a hash

*Begun on 2027-01-04, at `2f6cd88`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** SAM clients work out `.b32.i2p` names for themselves, as the SHA-256 of the destination, and expect to connect to
them; diva and txi2p both do. Lease records are found by blinding the address, which a hash cannot undo. We wanted a record
that floodfills cannot read, and that someone who merely knows the name cannot replace.

The difficulty is that the floodfill must decide what to keep without knowing the name, while everyone who knows the name
knows all that the owner does, except its private key; and checking that *this* key belongs to *this* hash takes the hash.

**Options.** These were reasoned about; only the last was built, so there are no figures to compare.

| | why not |
| --- | --- |
| Store the destination under its name | The floodfill learns every SAM address. |
| Sign with a key derived from the name | Everyone who knows the name has that key, and can overwrite the record. |
| One entry in a slot, owned by the first blinded key to claim it | Whoever claims tomorrow's slot first has it, with one message. |
| Several entries, each owned and signed by a blinded key | Works, but the signature turns out to protect nothing (below). |
| Grind the key until the name matches a public tag | A squatter can grind a tag at the same price. |
| A slot that never moves | An incumbent would never have to race again, but floodfills could follow it for years, and be placed around it once and for all. |
| **Several unsigned entries, which only time removes** | Chosen. |

A signature stops others from changing an entry. But an alias never changes: there is one true entry for a name and a day,
and the reader knows it by its hash. So entries are simply a set. Storing the true one again renews it, whoever does so, and
storing anything else only adds to the set. That makes an entry 32 bytes, where a key, time, tag and signature would have
made it 152, lets a whole slot come back in one cell, and spares both ends all public-key work.

**What squatting remains possible.** A name cannot be made to lead elsewhere, and an entry that is being renewed cannot be
dislodged (`AliasShelfTest`, `AliasTest`). But someone who knows the name can put 16 false entries at each of the eight
floodfills nearest *tomorrow's* slot, and keep them renewed: 128 small messages every ten minutes. From midnight on, the
name is not found. The same works today if the owner has been offline for ten minutes. Filling all 4,096 slots of a floodfill
shuts out new aliases there, whoever's they are. So the aim is met for "replace", and missed for "deny". Raising 16 would
raise the squatter's cost only in proportion. A real cure needs a zero-knowledge proof that the slot follows from the
signer's key, which is far more machinery than a compatibility name deserves: the address and the full destination keep
working, and `docs/sam.md` says to prefer them.

**Cost.** An alias needs no freshness, so it is renewed about once a minute where a lease record is every 8 s. The first use
of a name by a session costs one more lookup.
