# A web page in a Windows encoding lost its minus signs, its currencies or all its words

    Findings: page-loses-its-signs
    Status: fixed
    Test: UnseenWordsTest.aPageIsDecodedAsABrowserDoesIt, UnseenWordsTest.aPageWhoseSignsWouldChangeIsHeldBack
    Found by: a model testing the cleaning of files, at f14d457b

**Cause.** jsoup reads labels by Java's names, where browsers take `iso-8859-1` for `windows-1252`. It replaced whatever did not decode. And without its font, Word's "5 µg" was "5 mg".

**Fix.** Labels are widened as browsers do it. A page that does not decode, or sets anything but bullets in a font of symbols, is held back with that cause.

**Cost.** A page with no label that is not UTF-8 must be printed to PDF.
