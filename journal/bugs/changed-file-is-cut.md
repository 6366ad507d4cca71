# A file that was saved again after it was attached arrived cut to its old length

    Findings: new
    Status: fixed
    Test: ChangedFileTest

**How it showed.** A CSV that ended `Harbour Ltd,100` was attached, and saved again with `100000`. The desk got `Harbour Ltd,1000`, and the source was told "Sent". It happened with `tip send`, and on the page in Firefox.

**Cause.** The length was taken when the file was screened, and the bytes were read later, unchecked.

**Fix.** `FileVersion` keeps a checksum of each block that was screened, and every later read must match it. `FileVersionTest` changes single bytes. See [the decision](../decisions/newsroom-cleaning.md).
