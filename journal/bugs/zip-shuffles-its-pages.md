# A ZIP's pages were numbered in a false order

    Findings: new
    Status: fixed
    Test: HiddenMembersTest.aFolderIsNoBackupAndMembersAreNumberedAsPeopleCount
    Found by: a model trying to break the fixes to cleaning, at c13698b6

**How it showed.** Files 1 to 12 were the pages 5, 4, 11 and so on.

**Cause.** Members were numbered in the archive's order, which is the disk's.

**Fix.** They are sorted by name first, with numbers by their value.

**Cost.** None.
