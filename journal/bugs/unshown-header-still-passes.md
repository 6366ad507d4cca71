# An unshown header went unasked behind a frame, or if it was a picture

    Findings: unshown-header-still-passes
    Status: fixed
    Test: UnshownHeadersTest
    Found by: a model testing the fixes to cleaning, at d4811f9b

**Cause.** Gaps in [the list of pages](unshown-header-goes-unasked.md). The paragraph of a frame on the page counted as a first section, and only words counted as a header's content.

**Fix.** Frames begin no page, and a picture that no shown header has is asked about.
