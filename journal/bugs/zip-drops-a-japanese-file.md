# A visible file was left out of a ZIP with Japanese names

    Status: fixed
    Test: ZipNamesTest
    Found by: a model testing b664abbb

**How it showed.** `予算表.csv` was left out as hidden. By the same cause, a file whose name ended in 表 was taken for a folder, and dropped without a word.

**Cause.** In Shift-JIS, GBK and Big5, a letter's second byte may be that of a backslash. The path was split there, by our rule and by the library, which left `.csv`.

**Fix.** In a name that is not UTF-8, a backslash that could be a letter's second half does not part it. The files of known programs, such as locks and `Thumbs.db`, are still recognised after it. The first form [sent other hidden files](zip-sends-its-hidden-folder.md).

**Cost.** A question where the two readings disagree.
