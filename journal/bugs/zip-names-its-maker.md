# A cleaned ZIP named its maker in a lock file

    Findings: new
    Status: fixed
    Test: HiddenMembersTest, FileOptionsTest, ComposerTest
    Found by: a model testing files as people have them, at bac96f4a

**How it showed.** A folder was zipped while its document was open in LibreOffice. `.~lock.minutes.odt#` reached the desk as a text file, with the source's name, login and computer.

**Cause.** Only macOS's hidden files were dropped, plain text was copied in silence, and the search for names covered one office file at a time.

**Fix.** `HiddenMembers` leaves out what a file manager hides, by name or by attribute, and the source is told which. `NameSearch` reads every member for the names that any member gave away, in four encodings and either order of a name's words. At Send, `MetadataCleaner.checkAgainst` does the same between the files of a message. A hit [needs consent](../decisions/newsroom-hidden-content.md).

**What failed.** The search first wanted a word boundary, and so missed an author's field that touched the next word. Long full names now need none.

**Cost.** A dot file that is evidence must be attached by itself. A message whose files name somebody reads its text files once more, and starts one more process for each office file or archive.
