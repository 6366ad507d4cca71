# A PDF that is malformed on purpose could lose a cover when it is cleaned

    Findings: new
    Status: fixed
    Test: CleanedCopyTest

**How it showed.** Found by the third reader of [the cure for links' borders](thin-link-border-covers-a-name.md), on real processes, with five hand-made files. In each Poppler shows a link's black border over a name. All were sent as cleaned, and arrived with the name and no border, against T47. The same link, well formed, was held back.
Four have a broken dictionary: a stray `]`, a `>>` in an array, a `>>` as a value, and a number after `/Subtype /Link`. In the fifth the link's object is inside a comment, to which the cross-reference table points.

**Cause.** `PdfDictionaries` reads the file from start to end. A viewer goes where the table says, and recovers from errors in its own way.

**Fix.** A file is held back where it can be read in more than one way:

- Its brackets do not match, a key has no value, or a hexadecimal string has other characters.
- An annotation, an object stream or the state of a layer has a stray token, or two values for one key. Other dictionaries may, since some programs write a font's name with a space in it.
- An object may begin inside a comment, a string or a stream (`HiddenObjects`). So a table of offsets cannot lead to a dictionary that was not read.
- An object stream is not compressed, so that its end is in doubt. Any stream with `/First` counts as one, since Poppler does not ask for its type.

`aCoverIsFoundInADictionaryThatIsMalformedOnPurpose` and the two tests after it failed before.

**An option that lost.** Reading the annotations with a viewer's parser needs another program, and speaks only for that viewer.

**Cost.** Some honest files are held back: one with an uncompressed PDF inside it, one with `<<` in a string of an object stream, and by calculation about one in 2,000 with 10 MB of compressed data. Ten real files, such as manuals and pages from Chromium and Cairo, pass as before.

**Rerun.** Hand-made files of the five kinds, on real processes. None was sent.

**Attacked.** A second reader sent nine new hand-made files on real processes. Each was called cleaned, and arrived without the border that Poppler draws over its name. The cure had not followed Poppler in these:

- A bare sign is a number, so `5 -obj` begins a hidden object. And `0.0.9` is two numbers.
- A name ends at `#00`, and an escape such as `#1(` swallows its second byte.
- A stray `[` or `<<` is skipped, and what it encloses becomes more entries.

All nine are now held back on real processes. The reader then drew 800,000 annotations with up to four wrong tokens, and kept the 100,000 that Poppler draws differently for the screen and for paper. That showed one more kind: a `)`, `>`, `{` or `}` as a value ends the dictionary.
It is held back too. `andWhereAViewerSplitsOrSkipsTokens` has the cases, and the ten real files still pass. The test that had been expected to fail is as strict as before.
One drawn file still differs and passes, a square whose broken `/Rect` makes it under a point high.

**Attacked again.** The next reader found that this square loses no cover. Poppler rounds it to no pixel on a screen of 72 dots an inch, and draws the same for screen and paper at 144 and 720. A well-formed square of that size does likewise.
The nine files were held back again on real processes. Of 355 new ones, with 28 kinds of annotation and 12 sets of flags, one passed and lost its cover, also on real processes, 2 times of 2.
Its border's style had the width twice, among 40 other entries. Poppler sorts so large a dictionary, and took the first width where the parser took the last.
Such a style now counts as a border, and that file is held back on real processes. By reading, the states of layers and an object stream's dictionary had the same gap, so they must be regular too. `andWhereAKeyHasTwoValues` failed before, and the real files still pass.
Only Poppler was compared, and object streams and layers were not drawn. No file is known to pass, but each reader so far has found another way past this parser.

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
