# A cell's unseen line passed if its letters were large

    Findings: cut-off-line-is-missed
    Status: fixed
    Test: UnseenWordsTest.askedAbout
    Found by: a model testing the fixes to cleaning, at d4811f9b

**Cause.** [The check](unseen-words-pass.md) took all letters for ten points. Its question about an .ods also quoted the last line, which is the visible one in a cell that is aligned at the bottom.

**Fix.** It uses the cell's own size, and quotes the cell from its start.
