# A cleaned PDF can show small print that a link's thin border covered

    Findings: new
    Status: open
    Test: CleanedCopyTest

**How it shows.** Found by the second reader of the cure for [wide borders](bug-pdf-drawn-as-it-prints.md), on real processes, with one hand-made file. A link 3.9 points high, with a black border as wide, is a bar that covers a name in 8-point type. The file was sent as cleaned, and the journalist's copy had the name and no bar, against T47.
No editor is known to cover text this way. The threat model does not promise to remove a mark that was hidden on purpose.

**Cause.** mat2 draws no links, and `PrintDifferences` takes a border of under 4 points to cover nothing. `aLinkSoLowThatItsBorderIsABarIsHeldBack` is expected to fail.

**Cures that have not been built.** Comparing a border with its link's height would miss several links that are stacked. Holding back every link with a visible border would hold back most PDFs with links that LaTeX makes.
