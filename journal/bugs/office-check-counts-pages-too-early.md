# The comparison with LibreOffice failed on a busy machine

    Findings: new
    Status: fixed
    Test: verify/office/run headers_and_footers
    Found by: the whole check, at e714afb8

**How it showed.** Once, a document of three pages was asked about for "a header for pages that it does not have".

**Cause.** The file said that it had one. LibreOffice saves the count that it last made, and on busy cores it had been idle, and counted, before the test added the pages. With a count forced at that point, six of six files said so.

**Fix.** The test has Writer count before it saves, and twelve of twelve then said three. The cleaner is unchanged: a count that is too low costs only a question. With one that is too high or absent, a header that no page shows is sent unasked.
