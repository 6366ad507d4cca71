# A cleaned web page joined separate figures into one

    Findings: new
    Status: fixed
    Test: UnseenWordsTest
    Found by: a model testing cleaned files, at ca6302b1

`12` and `500.00`, in two spans that a style set apart, arrived as `12500.00`.

**Cause.** Styles of layout counted as harmless, and were dropped.

**Fix.** `PageLayout` writes what they said into the page: spaces round an inline element that may stand apart, `sup` and `sub`, and kept line ends. A page is held back if such a rule's selector is not understood. `q` and `ruby` stay.

**Cost.** No cascade is worked out, so a copy may have a space where the page had none.
