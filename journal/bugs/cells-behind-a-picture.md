# Cells behind a picture left without a question

    Findings: K23
    Status: fixed
    Test: ShownContentTest.andSoAreCellsBehindAPicture; verify/office/run behind round front
    Found by: a model mending the cleaner, at 9300dcf1

**How it showed.** A picture, a chart or a coloured shape that is no rectangle could lie over cells with values, and such a shape over a document's text. The source was not asked.

**Fix.** `Sheet` places the cells by the sizes of rows and columns that the file has, and the source is asked if one with a value lies under something opaque. Flowing text has no such sizes, so every filled shape in front of it is asked about, as pictures were.

**What failed.** [Asking about every picture on a sheet](covered-text-is-not-found.md) would ask about every logo and chart.

**Limit.** Words that run on beyond their cell count as lying in it.

**Cost.** A filled shape round which a document's text does not wrap gets a question, even over an empty part of the page.
