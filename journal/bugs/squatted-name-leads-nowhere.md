# Whoever knows a `.b32.i2p` name can make its lookups time out

    Findings: K39
    Status: open
    Test: AliasTest
    Found by: a model reading the documents and the journal, at bac96f4a

He fills the name's slot with 16 false entries before its owner comes. The answer [is no longer a denial](online-address-is-not-found.md), but the name does not resolve. The address and the full SAM destination still work. `norDoesItHideTheOwner` shows it.

A floodfill cannot tell the true entry without learning the name. [The decision](../decisions/apps-aliases.md) has the options. Larger slots, or ranking entries by a proof of work, only set a price that the owner pays too.

**To try.** A zero-knowledge proof that the slot and the entry follow from one address. It must cover SHA-256, which SAM fixes, so it needs a general proof system. It was not built.
