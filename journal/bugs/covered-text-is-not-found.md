# Text behind a picture leaves without a question

    Findings: K23
    Status: fixed
    Test: ShownContentTest.textBehindAWhiteShapeIsAskedAbout; verify/office/run behind nearly
    Found by: a model mending the cleaner, at bac96f4a

**How it shows.** Words that lie behind a picture, or a shape that is not black, are in the copy as they are in the original, and the source is not asked. So are words in nearly the colour of their background, or in that colour in a shape or on a slide that has pictures or fills.

**Cause.** What covers what is known only once a page is laid out.

**What was tried.** Hidden formats, equal colours, tiny letters, black shapes and shapes beside a slide [are found](../decisions/newsroom-hidden-content.md) without a layout. Asking about every filled shape would ask about most presentations, and teach people to agree unread.

**Fix.** `Slide` stacks a slide's shapes on those of its master, with their groups and turns. It asks about words or a picture that a filled shape overlaps, and about words within 20 of 255 of the colour behind them. That replaced `WhiteOnSlides`, which gave up on any slide with a fill.

Flowing text has no rectangles. There the question is about what could cover it: a picture, a filled rectangle or a white shape in front, round which the text does not wrap. A sheet's rectangles and white shapes count likewise. [The rest is open](cells-behind-a-picture.md).

**Cost.** More ordinary files get a question: a picture that overlaps the empty half of a text box, a signature in front of a letter, any filled rectangle on a sheet. How many was not measured, for want of real people's files.
