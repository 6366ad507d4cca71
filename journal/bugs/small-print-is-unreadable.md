# Print under a point became a smear

    Findings: new
    Status: fixed
    Test: DrawnPagesTest
    Found by: a model testing files as people have them, at 4498513b

**How it showed.** A ledger of 800 rows, fitted to one page, had letters 2.5 pixels high at the desk.

**Cause.** Sizes under a point were taken for words that nobody is meant to read. Type 3 fonts, outlines and print in a shrunken picture were not measured at all.

**Fix.** `PageScale` measures all of those, ignores only letters that leave no mark on the page, and holds back what cannot get 6 pixels. See [the check of each copy](../decisions/newsroom-checking-copies.md).
