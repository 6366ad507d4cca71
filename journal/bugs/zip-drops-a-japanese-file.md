# A visible file was left out of a ZIP with Japanese names

    Status: fixed
    Test: ZipNamesTest
    Found by: a model testing b664abbb

**How it showed.** `予算表.csv` was left out as hidden. By the same cause, a file whose name ended in 表 was taken for a folder, and dropped without a word.

**Cause.** In Shift-JIS, GBK and Big5, a letter's second byte may be that of a backslash. The path was split there, by our rule and by the library, which left `.csv`.

**Fix.** In a name that is not UTF-8, a backslash after a byte above 0x7F parts nothing. The files of known programs, such as locks and `Thumbs.db`, are still recognised after it, since it may be a real separator.

**Cost.** In such an archive with real backslashes, another dot file in a folder whose name is not ASCII counts as visible. Its ending makes the program ask about it.
