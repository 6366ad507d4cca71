# A photographed page was enlarged eight times

    Findings: new
    Status: fixed
    Test: DrawnPagesTest
    Found by: a model testing files as people have them, at 4498513b

**How it showed.** A photograph in a PDF that gave each pixel a point grew from 12 to 94 million pixels, and from 1.0 to 6.1 MB.

**Cause.** No page was drawn at less than 200 dots an inch. The same rule shrank a photograph on a small page to 300 pixels across.

**Fix.** `PageScale` takes the scale from what is drawn. That page now gives 1.2 MB, in 1.2 s and not 7.3. See [the check of each copy](../decisions/newsroom-checking-copies.md).
