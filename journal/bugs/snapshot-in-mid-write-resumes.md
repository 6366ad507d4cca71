# A host resumed on a snapshot from the middle of a write, and lost that mail

    Status: fixed
    Test: WriterTest.aCopyFromBetweenAWritesTwoCommitsDoesNotPassForTheDiskAfterThem
    Found by: a model testing 75ea9951, on real processes

**How it showed.** With one host down, another's disk was copied between the two commits of its last write, which was then confirmed. Its router restarted on that copy, said that it had lost nothing, and readers were shown the mailbox without the message. It never reached a release.

**Cause.** [Resuming](../decisions/resuming-a-run.md) compares sums over the rows. The second commit changes no row, only the mark that some are provisional, and a start erases those.

**Fix.** The fingerprint includes that mark.
