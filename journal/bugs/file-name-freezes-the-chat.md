# A file's name froze the chat

    Findings: new
    Status: fixed
    Test: FileNamesTest.aNameOfAnyLengthIsDealtWith
    Found by: a model testing the chat, at bac96f4a

**How it showed.** A name of 60,000 dots took 20 to 30 s of the chat's only thread, and one of combining marks 4 s. Anyone with the card could send thousands.

**Cause.** `FileNames.harmless` trimmed with `[ .]+$`, and normalised, before it shortened. Both are quadratic.

**Fix.** It shortens to 255 characters first. A tip could not do the same to a desk, since a letter's names never had more. The other patterns that meet others' words, in `Text` and `Commands`, are linear.

**Cost.** None.
