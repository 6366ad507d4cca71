# A conflict over a host hid that a removal had missed a journalist

    Findings: new
    Status: fixed
    Test: SpareFolderTest.suchAKeyDoesNotHideThatARemovalHasMissedANewerDesk
    Found by: a model testing operators' and sources' tools, at f14d457b

**How it showed.** An old copy of the folder removed Ben, who had a newer desk, and moved a host that had been moved already. `publish` complained only of the host. The next one succeeded, and Ben read on.

**Cause.** The first failed check ended the command. The others compare with the file as it was, and that had just been replaced.

**Fix.** One failure tells of all three checks, and has the notes. It costs nothing.

**Limits.** A missed removal is told once. If the command is killed between saving the file and printing, only the list of journalists shows it.
