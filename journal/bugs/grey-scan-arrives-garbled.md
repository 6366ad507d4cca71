# A grey scan with an RGB profile arrived garbled

    Findings: new
    Status: fixed
    Test: DrawnPagesTest, DamagedPicturesTest
    Found by: a model testing files as people have them, at 4498513b

**How it showed.** The desk got three small coloured copies above a black page.

**Cause.** PDFBox believes the profile and not the PDF's `/N`. It said so, but all complaints of that class were ignored.

**Fix.** `PdfPictures` ignores such a profile, as viewers do, and holds back a JPEG that is not as the PDF states. Complaints about colours and fonts are now excused by their words, one kind at a time. See [the check of each copy](../decisions/newsroom-checking-copies.md).
