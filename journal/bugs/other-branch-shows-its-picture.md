# A picture in the unseen branch of a Word field appeared in the copy

    Findings: other-branch-shows-its-picture
    Status: fixed
    Test: UnseenWordsTest.sentWithoutTheName
    Found by: a model reading the cleaning of files, after bac96f4a

**Cause.** Freezing an `IF` field removed the text of its instruction, and left what else was in it: pictures, symbols, tabs and marks of notes. With the field's marks gone, those were part of the page.

**Fix.** All content of the instruction's runs goes.
