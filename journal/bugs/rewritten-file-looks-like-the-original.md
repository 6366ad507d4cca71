# A rewritten file looked like the original at the desk

    Findings: new
    Status: fixed
    Test: SavingTest, ArchivesTest
    Found by: a model testing files as people have them, at 4498513b

**How it showed.** A workbook with a hidden sheet, sent with consent, had lost its author and dates, but had no mark.

**Cause.** A letter had one flag for each file, which was set only if nothing was left in the copy.

**Fix.** The flag's byte has a third value, `Treatment.PARTLY_CLEANED`. Stored letters read as before, so such a file that was sent earlier still has no mark.
