# A header that no page shows went with no question

    Findings: unshown-header-goes-unasked
    Status: fixed
    Test: UnshownHeadersTest
    Found by: a model testing the cleaning of files, after ca6302b1

**How it showed.** Only a document that said it had one page was asked about. Not so one with no count, a section of one page, a continuous section, the odd pages' header of two pages, or the page style that follows a letterhead's "First Page". A header of a short surname and a number counted as a page number.

**Fix.** `Pagination` lists the pages that the document itself tells of, by its breaks and its saved count, for both families of formats. Words in a header or a footer that none of them shows are asked about.

**Limit.** Pages that no break accounts for are taken to be in the longest section.

**Cost.** A file that has neither breaks nor a count is asked about if its later pages' header differs from its first's.
