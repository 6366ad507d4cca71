# More words that no page shows left without a question

    Findings: new
    Status: fixed
    Test: verify/office
    Found by: a model trying to break the fixes to cleaning, at 702b6021

**How it showed.** Names arrived under merged cells, in white on a slide or within a cell, in unused masters and page styles, in a drop-down's other entries, and in the header of pages that a letter does not have.

**Cause.** Each was missing from what [is dropped or asked about](../decisions/newsroom-hidden-content.md).

**Fix.** Unused masters, layouts and page styles are emptied, and unchosen entries dropped. The rest is asked about. White on a slide counts only if nothing on it or on a master could lie behind it. [What needs a layout](covered-text-is-not-found.md) stays open.

**Cost.** A copy's unused layouts cannot be used for new slides.
