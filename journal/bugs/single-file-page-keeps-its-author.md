# A document that is stored as text passed as plain, with its author

    Status: fixed
    Test: TextKindsTest
    Found by: a model testing b664abbb

**How it showed.** Word's "Single File Web Page" arrived byte for byte, with its author and company, after "No hidden details were found". So did a page that began with `<h2>`, a print job, a DXF drawing and a project's XML.

**Cause.** Whatever had no control characters was plain text, which is taken to show all that it has. That is true only if its owner opens it as text.

**Fix.** What begins with MIME's headers is held back. Markup, other programs' text, and text under an ending that is not opened as text await consent. [Which text is plain](../decisions/which-text-is-plain.md) has the rules.

**Cost.** One more question for XML, calendars, contact cards and unusual endings. A script needs `--allow-hidden` for them.
