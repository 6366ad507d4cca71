# A fading gradient in a PDF may arrive in another colour

    Findings: new
    Status: fixed
    Test: DrawnPagesTest
    Found by: a model testing files as people have them, after the check of each copy was added

**How it showed.** Chromium printed a page with a gradient from red to transparent, and with `mix-blend-mode` on another element. Poppler and MuPDF show it red. The copy was called cleaned, and has it black, in the right shape. Without the blended element it is red.

**Cause.** Chromium then puts the page in a scaled transparency group. The gradient is a shading under a soft mask, inside a tiling pattern. PDFBox draws the mask rightly, but gives all of it the shading's last colour, and does not complain. Which of its transforms is wrong has not been traced.

**Cure.** A page with a pattern under a soft mask, in a tiling pattern in a form, is held back. The form need not be a group: a first cure that asked for one left the colour wrong. Tracing it in `PageDrawer.drawTilingPattern` would let such pages pass. The test now expects the refusal, where it expected the colour. Only [a second renderer](../decisions/newsroom-checking-copies.md) would find the whole kind. No letter was lost in the first three pages of about 250 other PDFs, as far as a coarse comparison with Poppler shows.
