# A bad sector in a partial download kept its files from ever arriving

    Findings: new
    Status: fixed
    Test: AttachmentStoreTest

**How it showed.** Found by the second reader of the cure for [a bad sector](bad-sector-blocks-backups.md), on real processes. Every check said that the disk had failed to store some files, which the hosts would in time have erased. Other letters' files arrived.

**Cause.** A download first reads what it has, and ended if a read failed.

**Fix.** It goes on from that chunk, as from one that is damaged. `aDownloadGoesOnFromAChunkThatCannotBeRead` failed before.

**Cost.** What follows that chunk is fetched again.

**Rerun.** On real processes, the file arrives.
