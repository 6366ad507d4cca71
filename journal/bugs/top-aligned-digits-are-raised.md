# Digits of full size at the top of their line were raised in a page's copy

    Findings: top-aligned-digits-are-raised
    Status: fixed
    Test: UnseenWordsTest.whatOnlyAStyleSetApartStaysApart
    Found by: a model testing the fixes to cleaning, at d4811f9b

**Cause.** [The fix for a price's cents](cancelled-superscript-changes-a-number.md) took any size of their own for a smaller one.

**Fix.** `FontSizes` compares the size with the parent's. Only clearly smaller letters are raised, and never a whole column. Where the size is in doubt, the page is held back.
