# Cells behind a picture leave without a question

    Findings: K23
    Status: open
    Test: ShownContentTest.andSoAreCellsBehindAPicture
    Found by: a model mending the cleaner, at 9300dcf1

**How it shows.** A picture or a chart on a sheet may lie over cells with values. So may a coloured shape that is not a rectangle, over cells or over a document's text. The source is not asked.

**Cause.** Where cells and lines of text lie is known only after a layout.

**What was tried.** [Slides, rectangles and white shapes](covered-text-is-not-found.md) need none. Extending that rule to every picture, chart and shape would ask about the comparison's ordinary `image`, `chart` and `shape` files.

**To try.** A picture that is anchored to cells names its first and last, so those could be searched for values. One that is anchored to the page needs the heights of rows, which are often left to the program.
