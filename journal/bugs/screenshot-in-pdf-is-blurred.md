# A screenshot on a PDF's page lost its detail

    Findings: new
    Status: fixed
    Test: DrawnPagesTest.aScreenshotOnPartOfAPageKeepsItsDetail
    Found by: a model reading the cleaner, at bac96f4a

**How it showed.** A picture of 576 dots an inch on part of a page was drawn at 300 at most.

**Cause.** The scale was judged as if the largest picture filled the page, and was a scan.

**Fix.** A lossless picture of a screen's size counts as small print, for which a page is drawn at up to 600.

**Cost.** Such a page is drawn twice, and is larger.
