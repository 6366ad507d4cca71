# A failed `keys export` left an empty file, which blocked the next try

    Findings: new
    Status: fixed
    Test: PrivateFilesTest

**How it showed.** On a full disk the export failed. With room again, it was refused because the file existed. Found by a tester of the operator's tools.

**Cause and fix.** `PrivateFiles.createAnywhere` did not remove the file that it had made and could not fill. It now does. That costs nothing.

**Attacked.** By reading only: it removes no file that it did not make. Nothing was found.
