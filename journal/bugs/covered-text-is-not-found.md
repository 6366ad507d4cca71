# Text behind a picture leaves without a question

    Findings: K23
    Status: open
    Test: ShownContentTest.textBehindAWhiteShapeIsAskedAbout
    Found by: a model mending the cleaner, at bac96f4a

**How it shows.** Words that lie behind a picture, or a shape that is not black, are in the copy as they are in the original, and the source is not asked. So are words in nearly the colour of their background, or in that colour in a shape or on a slide that has pictures or fills.

**Cause.** What covers what is known only once a page is laid out.

**What was tried.** Hidden formats, equal colours, tiny letters, black shapes and shapes beside a slide [are found](../decisions/newsroom-hidden-content.md) without a layout. Asking about every filled shape would ask about most presentations, and teach people to agree unread.

**To try.** Compare the rectangles of a slide's shapes, which need no layout. For flowing text, show the source the copy's bare words.
