# Salvage kept nothing of an earlier release's mail file

    Findings: new
    Status: fixed
    Test: OldMailTest.salvageKeepsTheLettersOfAFileThatSqliteCannotRead
    Found by: a model testing the operator's tools, at bac96f4a

A file of 179b17f6 had lost its last page, and none of its 200 letters was kept.

**Cause.** SQLite reads no schema from such a file, so it was salvaged as one of the store's.

**Fix.** `OldMailSalvage` scans for letters with the right checksum, and keeps 198. It gives up the keys, since one without its letter would swallow the resend.
