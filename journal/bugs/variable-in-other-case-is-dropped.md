# A variable that a formula spelt in other capitals was dropped

    Findings: new
    Status: fixed
    Test: verify/office (variable_in_a_formula)
    Found by: a model trying to break the fixes to cleaning, at 702b6021

**How it showed.** A formula with `rate` lost the variable `Rate`, and its result.

**Cause.** The new search for unused variables minded capitals, and LibreOffice does not.

**Fix.** Nor does the search.

**Cost.** None.
