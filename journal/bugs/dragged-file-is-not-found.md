# `/file` did not find a file that was dragged onto the terminal

    Status: fixed
    Test: TypedPathTest

**Cause.** Only the outer quotes were stripped. Terminals also write `'\''`, backslashes, `$'...'` and `file:` URLs.

**Fix.** `TypedPath` reads the text as it is, as a shell's word, and as a URL, and takes the first reading that names a file. The text as it is comes first, so a name that has quotes or backslashes of its own still means that file.
