# A removal from an old folder succeeded, and the journalist went on reading

    Findings: K79
    Status: fixed
    Test: SpareFolderTest.aRemovalFailsIfTheOtherCopyGaveThatJournalistANewKey
    Found by: a model reading the changed tests, at bac96f4a

**How it showed.** One copy of the folder gave Ben a new desk. An older copy then removed Ben. `publish` exited 0 with a note, and new tips were still sealed to his new desk. At 179b17f6, `adopt` removed that too.

**Fix.** `publish` fails, after it has published the rest and brought the file up to date, and says to remove him again. To remove by name unasked lost: a removal is final, and the old copy may only have removed his lost laptop's desk.

**Cost.** In that case too, the old copy's first `publish` fails.
