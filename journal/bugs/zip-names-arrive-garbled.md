# Kept names in a Russian ZIP arrived as other letters

    Status: fixed
    Test: ZipNamesTest
    Found by: a model testing b664abbb

**How it showed.** With `--keep-names`, `Договоры/Акт.txt` arrived as `ä«ú«ó«αδ/Ç¬Γ.txt`, marked as UTF-8.

**Cause.** A name in an unknown code page was read as IBM437, and that guess was written as UTF-8.

**Fix.** Such a name is written back as its bytes, unmarked. Commons Compress and the JDK each encode all of an archive's names alike, and the former turns backslashes into slashes, so `ZipWriter` writes the headers itself. Patching the library's output was tried first, and was longer.

**Cost.** About 60 lines of our own for the format. The sender still sees those names as IBM437.
