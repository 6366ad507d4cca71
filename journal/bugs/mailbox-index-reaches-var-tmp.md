# A mailbox's index reaches /var/tmp unencrypted

    Findings: new
    Status: fixed
    Test: IndexRoomTest.noOtherFileShowsAKey
    Found by: a model reading b664abbb

**How it showed.** With 30,000 keyed messages, the router had a nameless file open in `/var/tmp` that held their keys' digests and times in the clear: 298 of 300 that were sought. By reading, that was so even if the mail was on hosts, or the data directory encrypted.

**Cause.** The index was a temporary SQLite database.

**Cure.** [The index is now a B+ tree with sealed pages](../decisions/sealed-index.md). The same mistake was in three more places:

| | now |
| --- | --- |
| The salvage of a file of 179b17f6 or earlier sorted whole messages in a temporary database | It sorts beside the file, and overwrites that copy |
| The upgrade's tables of keys and labels | They are in memory |
| Drafts of databases, quick looks at them, and old mail files were opened without `temp_store = MEMORY` | Every connection has it from its start |

**What it costs.** Up to 2 MiB of heap for each large index, where SQLite had as much outside it.
