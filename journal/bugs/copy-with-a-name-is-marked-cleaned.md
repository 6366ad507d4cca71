# A copy with another file's author in it was marked "cleaned"

    Findings: new
    Status: fixed
    Test: FileOptionsTest
    Found by: a model testing files as people have them, after the mark "partly cleaned" was added

**How it showed.** A source agreed to send a file whose text names the author of another attachment. The desk marked it "cleaned", and gave no warning against passing it on.

**Cause.** The mark was fixed when the file was cleaned by itself, before the files were searched together.

**Fix.** `MetadataCleaner.checkAgainst` lowers the mark when it finds a name.
