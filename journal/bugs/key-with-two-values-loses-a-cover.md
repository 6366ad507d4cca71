# A PDF whose link has two borders can lose a cover when it is cleaned

    Findings: new
    Status: fixed
    Test: CleanedCopyTest

It takes a file that is malformed on purpose, such as one that an employer hands out to find a leak. The source sees a black box over a name, and the cleaned copy shows the name. That breaks T47.

**How it shows.** Found by a second reader, a model. A link has `/Border[0 0 70]`, then `/Border[0 0 0]`, and 40 other entries. Poppler sorts so large a dictionary, takes the first value, and blackens the page.
PDFBox takes the last, and the copy is called cleaned. `orTheFirstOfTwoBorders` shows it.

**Cause.** [The earlier parser](malformed-pdf-hides-a-cover.md) held back an annotation with two values for one key. PDFBox does not report them. The cases of `andWhereAKeyHasTwoValues` did not notice, since they are now judged by what
Poppler draws, and in so small a dictionary it takes the last value too. A style with two widths is still held back, because of its other entries.

**A first cure only narrowed it.** It held back an annotation with more than 30 keys. Poppler counts entries, so one key that was given 40 times still passed.

**Cure.** `RepeatedKeys` follows PDFBox's three parsers through their protected methods, and sees every entry. A file is held back if a key has two different values in an annotation,
or in any dictionary of more than 30 entries, whether that is an object, is packed in an object stream, or begins an inline picture.

To hold back every repeat would be simpler, but ordinary files have them: TeX's packages give a catalogue two page modes, and a page two lists of graphics states.
Only Poppler was compared. A file that is made to look different in some other viewer can still lose a cover; only showing the source the copy would cure that.
