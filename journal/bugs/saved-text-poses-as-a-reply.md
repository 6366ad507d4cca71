# In a saved transcript, a source's text can pose as a colleague's reply

    Findings: new
    Status: fixed
    Test: InboxTest.noLineOfASourceWrapsWhenItsTranscriptIsPrinted
    Found by: a model trying to break the fixes to text, at c13698b6

A tip has 60 tabs, a space and a heading. `desk read` prints it [indented](text-poses-as-a-contact.md), but `cat messages.txt` shows the heading in the first column, at any width, since tabs stop at a terminal's edge.

**Cause.** `Export.describe` indents lines, and neither expands tabs nor wraps.

**Fix.** The terminal's routine moved to the newsroom's module as `Wrapping`, and lays out the transcript's text and file names at 80 columns.

**Cost.** A long link is split in the file, so `--json` is the only exact text. An earlier transcript with long lines is not continued, and the new one is saved beside it. A terminal of under 80 columns still wraps the file by itself.
