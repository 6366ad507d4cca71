# A cleaned form lost its dates

    Findings: new
    Status: fixed
    Test: ShownContentTest.aFormKeepsItsDate
    Found by: a model trying to break the fixes to cleaning, at 702b6021

**How it showed.** Date and time controls arrived empty.

**Cause.** A new rule for the time of saving in `text:date` ignored the namespace, and took `form:date` too. LibreOffice prints neither value, so the comparison missed it.

**Fix.** The rule matches the namespace.

**Cost.** None.
