# A cleaned PDF arrived without some of its letters, and nobody was told

    Findings: new
    Status: fixed
    Test: DrawnPagesTest

**How it showed.** Found by a tester of the clients, on real processes. In a filled form, "Иван Петров" vanished and "Łukasz Żółć" became "ukasz ó". A page in a Chinese font that was not embedded arrived blank, and a dynamic XFA form as its "Please wait" page.

**Cause.** Poppler leaves out what it cannot draw, and mat2 still exits with 0. The comparison of original and copy cannot read pictures.

**Fix.** Poppler's log is switched on. A PDF is held back if that reports a missing font or letter, or if it says `/NeedsRendering`. The three tests failed before. The tester's four files are now held back by `tip send`, and the same form with a Latin name is sent. Guessing from the dictionaries which fonts would fail was not tried: it depends on the source's machine.

**Cost.** Those files must go as screenshots, or uncleaned. Poppler reported nothing for six ordinary manuals. The rule depends on the wording of its log, and [does not see what it leaves out in silence](substitute-font-loses-letters.md).

**Attacked.** On real processes, `tip send` still called three kinds of PDF cleaned that had lost a line which Chromium shows: one whose embedded font is damaged, one that shows text in a missing font with the operator `'`,
and one that fills the log with a megabyte of other complaints first. Poppler words the first two differently, and only the log's first megabyte was read. All three are now held back, and each has a test that failed before.

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
