# A stranger's text drew a row that was exactly a contact's message

    Findings: new
    Status: fixed
    Test: ChatIT.onATerminalNoPaddingLetsATextBeginARow, TerminalTextTest
    Found by: a model testing the chat, at bac96f4a

**How it showed.** Sixty tabs and a space put what followed in the first column of a new row, at any width, in `chat` and in `listen`. Spaces did the same for a width that was guessed.

**Cause.** Only line breaks were marked. The terminal did the wrapping.

**Fix.** `TerminalText` expands tabs, wraps at the terminal's width, and begins each further row with the margin. `chat`, `listen`, `desk list`, `desk read` and `tip replies` all use it. It asks standard output for its width, since standard input may be a pipe.
It does not use a table of widths: a character that the table counts as narrower than the terminal draws it would bring the bug back. Each from U+1100 on counts as two columns, and none as zero.

**Cost.** Rows with many combining marks end early. Tabs reach a pipe as spaces; `--json` and `messages.txt` keep them.

**What it cannot do.** A pipe or a file has no width, and breaking its lines would break programs that read them. So a pager that wraps, or a window that is narrowed later, can still begin a row with a sender's words, if the sender has guessed that width.
