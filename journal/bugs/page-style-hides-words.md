# A web page's hidden or struck words arrived as plain ones

    Findings: new
    Status: fixed
    Test: FormatsTest
    Found by: a model testing files as people have them, at bac96f4a

**How it showed.** A name that a style hid was shown in the copy. Struck words lost their line, and lettered lists became numbered.

**Cause.** Styles were dropped unread. A first fix listed two that hide, but there are many.

**Fix.** `PageStyles` lists the harmless ones, and any other holds the page back and is named. Lists keep their numbering, and sections stay apart. The owner of an SVG is asked about transparent text.

**Cost.** More pages must be printed to a PDF first.
