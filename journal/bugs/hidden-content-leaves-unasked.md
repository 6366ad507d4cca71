# Hidden content and unknown files left after a note, or none

    Findings: K23, C14, C15, C16
    Status: fixed
    Test: FileOptionsTest, ComposerTest, PagesIT, verify/office
    Found by: a model reading the known limits, at bac96f4a

**How it showed.** A file of an unknown kind was sent as it was. A "cleaned" one kept hidden sheets and text, speakers' notes and cropped edges.

**Cause.** There were only two outcomes: sent, or refused unless the original was sent.

**Fix.** There is a third: [held back until its owner agrees](../decisions/newsroom-hidden-content.md). The guides now say what becomes of GIFs, what HEIC needs, and that a PDF is drawn by this program.

**Cost.** A script that sends such files needs `--allow-hidden`.
