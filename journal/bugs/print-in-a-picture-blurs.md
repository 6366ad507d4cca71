# Print in a PDF's picture still blurred if it was light, or only one line

    Findings: new
    Status: fixed
    Test: DrawnPagesTest
    Found by: a model testing files as people have them, after the check of each copy was added

**How it showed.** A screenshot of a dark window, set at half a page's width, arrived with digits that could not be told apart. So did the only small line of a photographed letter.

**Cause.** `PrintInPicture` looked only for dark strokes on light paper, and only at the sum over 100 rows.

**Fix.** It also looks at the negative, and at each band of rows. The two pages went from 200 and 305 dots an inch to 373 and 517. Four photographs from a phone stayed at 300. A lone line is not protected from being halved, and print within a photograph that is mostly not paper is not found.
