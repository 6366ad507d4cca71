# Cleaning a PDF made a name in white letters readable

    Findings: new
    Status: fixed
    Test: DrawnPagesTest

**How it showed.** Found by a tester of the clients, on real processes. A well-formed PDF had a name in white on the bare page. In the copy that the desk saved, Chromium drew it as a grey outline. That breaks T47.

**Cause.** mat2 draws each page on a transparent surface, and never paints the paper. The picture's mask then holds every white letter.

**Fix.** mat2 is run with a small Python module that puts white beneath each page that it has drawn, also for PDFs in archives. A copy that still has a mask is held back, so a mat2 that ignores the module sends nothing. `whiteLettersLeaveNoTrace` requires the same picture with the letters as without, and failed before. The tester's case now has 0 pixels at the name, where it had 705.

**Cost.** Six manuals came out between 1% smaller and 23% larger. It was tried only with mat2 0.13.3 of Debian. Letters that are nearly white stay as faint, and as recoverable, as in the original.

**Attacked.** Letters in CMYK white, invisible letters, and black ones under a white box each gave the same picture, byte for byte, as the page without them. From the launcher's jar, `tip send` still cleaned PNG, JPEG, TIFF, Word and ZIP files, and a PDF in a ZIP. Nothing was found.

**Since then** mat2 and the parser of PDFs [have been replaced](../decisions/newsroom-cleaning.md). The tests keep these cases.
