# An old mail file with a damaged schema was taken for a later version's

    Findings: new
    Status: fixed
    Test: OldMailTest.salvageKeepsTheLettersOfAFileThatSqliteCannotRead
    Found by: a model testing the fixes to stored mail, at ea8e2c4c

With one sector zeroed, SQLite showed no table of letters and no error, and `salvage` refused the file.

**Fix.** Its version number also tells that a file is old.
