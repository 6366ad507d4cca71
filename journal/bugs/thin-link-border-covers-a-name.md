# A cleaned PDF could show small print that a link's thin border covered

    Findings: new
    Status: fixed
    Test: CleanedCopyTest

**How it showed.** Found by the second reader of the cure for [wide borders](pdf-drawn-as-it-prints.md), on real processes, with one hand-made file. A link 3.9 points high, with a black border as wide, is a bar that covers a name in 8-point type. The file was sent as cleaned, and the journalist's copy had the name and no bar, against T47.

**Cause.** mat2 draws no links, and `PrintDifferences` took a border of under 4 points to cover nothing.

**Fix.** That rule is deleted. A PDF is held back if a link has any border, or a style that does not itself say that its width is 0. `aPdfThatPrintsOtherwiseThanItLooksIsHeldBack` has four new cases, which failed before. The first takes the place of the test that was expected to fail.
One of them was a case of `oneThatPrintsAsItLooksIsCleaned`, which now has the same link with a width of 0.

**What lost.** Comparing a border with its link's height would miss several links that are stacked.

**Cost.** A PDF whose links have boxes, as LaTeX draws by default, is held back, and its source is told to send screenshots. So is one whose links keep their style in another object. So is one whose links say nothing of their border. Eight manuals, from several programs, all still pass.

**Attacked.** A second reader sent the first file again on real processes, and it was held back. But three new hand-made ones, in which Poppler shows a black bar over the name, were sent as cleaned.

- Links with neither `/Border` nor `/BS`, stacked. The standard gives such a link a border of 1 point, and the cure took it to have none.
- Two styles of 70 points that also had the text `/W 0`, in an array or escaped in a name. These had been held back before the cure, which searched a style as text.

A link's border is now 1 point by default, a style is given by its numbers alone, and an escaped delimiter stays escaped. The three are cases of the same test, which failed before, and are now held back on real processes.
The first had been a case of `oneThatPrintsAsItLooksIsCleaned`, which now has the same link with a width of 0. Only Poppler was used as the viewer.

A third reader sent a wide border and a style with two widths on real processes, and both were held back. The changes to `CleanedCopyTest` only add to what must be held back. Files that are malformed on purpose [still get past](malformed-pdf-hides-a-cover.md).

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
