# A link to the web in a cleaned document can name the source

    Findings: new
    Status: open
    Test: CleanedCopyTest

A cleaned document keeps its links to the web, and their addresses are hidden behind their words. One such as `https://corp-my.sharepoint.com/personal/jbloggs/a.pdf` names its owner.

**How it showed.** In an attack on [the cure for cleaned files](bug-cleaned-file-names-source.md). The name is found only if the original gives it away somewhere else too.

**Cause.** No pattern can tell which part of an address is a person. A pattern for SharePoint alone would be one more entry in a list of known places.

**To try next.** No cure was tried. Either remove every link's address, which loses content, or show the addresses to the source and hold the file back until they have agreed.
