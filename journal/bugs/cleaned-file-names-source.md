# A file that was called cleaned still named the source

    Findings: G3, B6
    Status: fixed
    Test: CleanedCopyTest

**How it showed.** A cleaned copy kept `C:\Users\jbloggs\…` in a picture's description, a mail merge's path, a printer's name, a comment inside `all.tgz`, and a photograph that was called `a.txt` inside a ZIP archive.

**Cause.** The second inspection looked only in a list of known places, and told the members of an archive by their names.

**Fix.**
- `NameSearch` reads the whole copy, with nested archives and their members' names, for home folders and for every name that the original gave away.
- A local path in any attribute holds a file back.
- Every part is told by its bytes (`FileFormat`). One that cannot be searched, or that mat2 cannot have cleaned under its name, holds the file back. That replaces the rule about ".tar".
- A document's settings are emptied as a whole, since no list of them would be complete.
- The page now says "the known kinds of hidden detail".

**Cost.** A document whose visible text has its author's name is held back, and so is any office file inside an archive. A document's settings, such as different headers on even pages, are lost.

**What it cannot find.** A name that the original has only in a place which no inspection knows, and that is in no path. Names of under five bytes are not searched for outside XML, where they would match by chance.

**Attacked.** Four kinds of file were still called clean, and named the source. LibreOffice saves a link as `../../../home/jbloggs/ledger.pdf`, in .odt and .docx alike, and the search took that for part of
a web address. Word doubles the backslashes in a field, and may split it. A range's permitted editor was in no list. And a WAV that was called .mp3 kept its artist. Now any link that names a folder and is not to the web holds a file back, and so does
a local path in a field. Each has a test that failed. Seven ordinary files that LibreOffice saved are still cleaned. Video and HEIC were not tried.

**Attacked.** A later reader ran more cases. The links of footnotes, which are now put back, are inspected too: `file:` and relative paths in them name nobody. But a link to the web is kept, and called clean, even if it names its owner,
as `https://corp-my.sharepoint.com/personal/jbloggs/a.pdf` does. It is found only if the original gives that name away elsewhere. That is the limit above, but footnotes did not have it while mat2 dropped their links. Such addresses are [now removed](web-links-name-source.md).

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
