# A mailbox stayed offline after its damaged spool had been replaced

    Findings: new
    Status: fixed
    Test: SpoolTest.movingItAwayChangesTheMailboxsStamp
    Found by: a model testing the fixes to hosts, at 21615c99

**Cause.** A damaged mailbox is tried again when its stamp changes, and that covered only the mail file.

**Fix.** It covers the spool too.

**Cost.** None.
