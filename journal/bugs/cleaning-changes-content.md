# Cleaning changed a document's words, and dropped pages

    Findings: G2
    Status: fixed
    Test: CleanedCopyTest

**How it showed.** "The board did not approve the payment" reached the journalist as "The board did approve the payment. not". A scan of three pages arrived as one. Nobody was told.

**Cause.** `MetadataCleaner` checked that names had gone, and never that the content had stayed. mat2 0.13 moves a tracked insertion to the end of its paragraph, and keeps only a picture's first page.

**Siblings**, found by reading mat2 and by opening cleaned files in LibreOffice. It also moves every table of a Word document behind the last paragraph, drops the numbers of lists and clauses,
turns each formula of an OpenDocument spreadsheet into an error, and drops the frames of an animated PNG and the files attached to a PDF.

**Fix.** `Contents` describes each part of the original and of the copy, and the file is held back if they differ. A part of a kind that it does not understand must keep every byte.
Tables, lists and formulas are too common to hold back, since people would learn to send originals. So `OfficeRepair` puts them right, and its result is compared like any other.

**Cost.** These are now held back, with the reason: a document with an insertion in the middle of a paragraph, a TIFF of several pages, a PDF with attached files, and HTML, SVG or EPUB that has hidden details.
Sound, video, JPEG and GIF are not compared. mat2 copies or redraws them whole, though a photograph can lose its orientation.

**Wrong guess.** I took equal text in equal order for equal content. The spreadsheet had that, and showed `Err:510`.

**Not seen.** Files that Word or Excel saved, and whether those programs open the copies. LibreOffice 7.4 and python-docx do.

**Attacked.** The comparison ignored spaces and elements, so mat2 could still move an inserted space, hyphen or footnote's mark, and make "100-" of "-100". All that is in a run of text now counts. The links in
a Word document's footnotes were dropped, and are now put back. Both have tests that failed. Formatting, such as a theme's colours, is still not compared.

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
