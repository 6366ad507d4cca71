# A cleaned web page or drawing kept what its owner could not see

    Findings: new
    Status: fixed
    Test: FormatsTest
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

**How it showed.** The real cleaning process was given a page with a name in a `hidden` element, in one with `display: none`, and in a `template`. It promised "a copy without the known kinds of hidden detail",
and the copy showed the name three times. A saved page often has the name of whoever was signed in, in a closed menu. An SVG kept its layers that were switched off.

**Cause.** The cleaners chose by an element's name alone.

**Fix.** Such a file is held back. Removing the parts would take a browser's knowledge of style sheets. It errs on the safe side: a rule that hides nothing holds a page back too.
Text that is hidden by its colour, size or place is not noticed.
