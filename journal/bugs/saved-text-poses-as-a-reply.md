# In a saved transcript, a source's text can pose as a colleague's reply

    Findings: new
    Status: open
    Test: InboxTest.noLineOfASourceWrapsWhenItsTranscriptIsPrinted
    Found by: a model trying to break the fixes to text, at c13698b6

A tip has 60 tabs, a space and a heading. `desk read` prints it [indented](text-poses-as-a-contact.md), but `cat messages.txt` shows the heading in the first column, at any width, since tabs stop at a terminal's edge.

**Cause.** `Export.describe` indents lines, and neither expands tabs nor wraps.

**No cure has been tried.** Expanding tabs alone leaves padding with spaces. `TerminalText`'s wrapping should move to the newsroom's module, and wrap the transcript at 80 columns. A transcript that was saved before then no longer continues, and `--json` becomes the only exact text.
