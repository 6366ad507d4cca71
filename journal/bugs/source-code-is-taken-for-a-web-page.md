# Source code and logs that begin as a web page were rewritten

    Status: fixed
    Test: TextKindsTest.aPageWhoseOwnerSeesItsTagsKeepsThem
    Found by: a model trying to break the fixes to files, at d288b41b. b664abbb has it too

**How it showed.** A PHP file lost its code, and a log that began with a server's error page lost its speakers. XML with the root `<meta name=…>` ran its numbers together.

**Cause.** [The same guess](data-file-is-taken-for-a-web-page.md), from other beginnings.

**Fix.** A page under an ending that opens as text, or `.xml`, keeps its bytes and awaits consent. Only `<?xml` and comments may come before a page's first tag.

**Cost.** A saved page that was renamed to `.txt` is no longer cleaned.
