# A cleaned page split a figure, and ordinary pages were held back

    Findings: new
    Status: fixed
    Test: UnseenWordsTest.whatOnlyAStyleSetApartStaysApart
    Found by: a model attacking the fixes, at 4a8a884f

**Cause.** [The cure for joined figures](cleaned-page-joins-numbers.md) took a digit of a border's colour for its width. [That for uncovered names](cleaned-page-uncovers-a-name.md) crossed one rule's letters with another's ground, though each set both. And a rule that applied to nothing could hold a page back, as in Calc's export.

**Fix.** Only a length sets words apart. Colours that one rule gives stay together. A rule with a plain selector that matches nothing is passed over.
