# A phone's photograph arrived on its side

    Findings: new
    Status: fixed
    Test: PicturesTest

**How it showed.** A JPEG with EXIF orientation 6 arrived turned, and nobody was told.

**Cause.** The orientation was removed with the rest of the metadata, and the pixels stayed as they were.

**Fix.** The pixels are turned, and converted from their colour profile, before a new file is made of them. See [the decision](../decisions/newsroom-cleaning.md).
