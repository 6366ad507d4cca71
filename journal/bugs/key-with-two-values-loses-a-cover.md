# A PDF whose link has two borders can lose a cover when it is cleaned

    Findings: new
    Status: open
    Test: CleanedCopyTest

It takes a file that is malformed on purpose, such as one that an employer hands out to find a leak. The source sees a black box over a name, and the cleaned copy shows the name. That breaks T47.

**How it shows.** Found by a second reader, a model. A link has `/Border[0 0 70]`, then `/Border[0 0 0]`, and 40 other entries. Poppler sorts so large a dictionary, takes the first value, and blackens the page.
PDFBox takes the last, and the copy is called cleaned. `orTheFirstOfTwoBorders` shows it.

**Cause.** [The earlier parser](malformed-pdf-hides-a-cover.md) held back an annotation with two values for one key. PDFBox does not report them. The cases of `andWhereAKeyHasTwoValues` did not notice, since they are now judged by what
Poppler draws, and in so small a dictionary it takes the last value too. A style with two widths is still held back, because of its other entries.

**Narrowed.** An annotation with more than 30 keys is now held back, and that test passes. It stays open: Poppler counts entries and we can count only keys, so one key that is given 30 times should still pass. That was not tried.
The cure is a parser that reports a repeated key. Showing the source the copy would cure it for every viewer.
