# A name on a PDF's page was missed if it was turned, spaced out or in a form's field

    Status: fixed
    Test: RemainingNamesTest.alsoIfTheNameIsTurnedOrSpacedOut
    Found by: a model testing 9c4dfa06, on real processes

**How it showed.** A watermark "Printed for" with the author's name, at 45 degrees, went with no question.

**Cause.** [The first cure](name-stays-on-a-pdfs-page.md) searched what PDFBox takes for lines of text. That breaks turned text into single letters, and leaves out annotations.

**Fix.** The renderer notes each letter that it draws, and those are searched too.
