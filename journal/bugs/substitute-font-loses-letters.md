# A PDF whose font is not embedded can lose letters without a word

    Findings: new
    Status: fixed
    Test: DrawnPagesTest

If a PDF does not embed a font, and the source's machine has no font with its letters, the cleaned copy shows boxes or other signs in their place. It is called cleaned, and the journalist cannot get the words back. A source can send such a file with `--keep-metadata`, if it names nobody.

**How it showed.** Found by the second reader of [the cure for lost letters](cleaned-pdf-loses-letters.md), on real processes. Four Thai letters in Tahoma became four boxes, and the ticks and crosses of Wingdings became accents. Chromium on the same machine could not show the originals properly either, so a source who looks may notice.

**Cause.** Poppler takes a substitute font, draws what that has at each code, and logs nothing.

**Fix.** [The pages are now drawn by PDFBox](../decisions/newsroom-cleaning.md), and `SubstituteFonts` draws each letter of an absent font by its meaning, from fonts that come with the program. A letter that those lack, or whose font has signs of its own, holds the file back.

**Test.** `andTextWhoseLettersTheSubstituteFontLacks`, and for Thai, Wingdings and Chinese `orWhoseFontIsAbsentAndHasSignsOfItsOwn`.
