# A cleaned sheet lost its pivot table's filter, so its total changed on a refresh

    Findings: new
    Status: fixed
    Test: UnseenWordsTest
    Found by: a model attacking the fixes, at 4a8a884f

**Cause.** [The cure for names in filters](removed-row-leaves-its-name.md) dropped every filter. Excel may also count other rows in a `SUBTOTAL` without one.

**Fix.** Filters stay. The source is asked if one cites words that no cell has.
