# A file's ending decided whether it was cleaned, and was sent as part of its name

    Findings: new
    Status: fixed
    Test: FormatsTest

**How it showed.** `Notes by A.Novak` arrived as `file-1.novak`. `.mov`, `.m4a` and `.jfif` files were held back, though the same bytes were cleaned under other endings. An e-mail that named its recipient got only a mild note, and one CSV held back a ZIP.

**Cause.** mat2 tells formats by their endings, and the neutral name kept whatever followed the last dot.

**Fix.** `Format` tells a file by its content, and gives the ending. The cleaner is never told a name. See [the decision](../decisions/newsroom-cleaning.md).
