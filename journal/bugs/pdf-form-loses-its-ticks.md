# A PDF form's ticked box arrived blank, and its password in the clear

    Findings: new
    Status: fixed
    Test: DrawnPagesTest
    Found by: a model testing cleaned files, at ca6302b1

**Cause.** A field that leaves its drawing to the viewer was taken to be empty, unless it had text. PDFBox draws a password's value.

**Fix.** Such a box that is ticked, or a button with a caption, holds the file back. A password is drawn as stars. A field's background is painted over the page, as viewers do.
