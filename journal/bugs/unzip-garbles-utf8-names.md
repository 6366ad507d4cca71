# Debian's `unzip` garbled a cleaned ZIP's names

    Status: fixed
    Test: ZipNamesTest.infoZipReadsANameInUtf8
    Found by: a model trying to break the fixes to files, at d288b41b. b664abbb has it too

**How it showed.** With `--keep-names`, `Größe.txt` was unpacked under other letters.

**Cause.** Every member was marked as made on DOS, and Info-ZIP then converts its name, despite the mark for UTF-8.

**Fix.** A name in UTF-8 beyond ASCII is marked as made on Unix, with one fixed mode. Names in an old code page of Unix are still marked as DOS's.

**Cost.** None.
