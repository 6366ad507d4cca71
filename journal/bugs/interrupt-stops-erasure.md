# An interrupt left copies of deleted records in a journal

    Findings: new
    Status: fixed
    Test: DatabaseTest

**How it showed.** The author of [the cure for failed salvages](failed-salvage-spreads-damage.md) saw a host log "Copies of deleted records may still be on the disk: null", on real processes. The second reader found the cause.

**Cause.** A host that finds damage stops its copying tasks, among them the one that found it. An interrupted thread cannot write to a `FileChannel`, so the journal kept what that task then deleted, until the next commit. The same could keep a draft or a replaced file from being overwritten.

**Fix.** An interrupt is put off while these are overwritten. If one cuts short the overwriting of a journal or a draft, that is begun again. A replaced file has no name by which to open it again, so an interrupt in the midst of that step acts as a kill there does.

**Rerun.** The case of a damaged host on a full disk no longer logged the line.

**Attacked.** Only read. Nothing was found beyond the interrupt in the midst of replacing a file, which is described above.
