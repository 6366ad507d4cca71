# Some pictures arrived in other tones

    Findings: new
    Status: fixed
    Test: ScansTest
    Found by: a model testing files as people have them, at 4498513b and after

**How it showed.** A TIFF with premultiplied alpha was darker where it was partly transparent. A PNG in linear light was much darker. A TIFF with four bits for each colour was magenta.

**Cause.** The readers misread these without a warning. The copy is compared with what the reader gave, and so the check could not see it.

**Fix.** The TIFF reader is asked for the file's own kind of samples, a PNG's gamma is applied, and the last kind is held back. They were found by comparing about 700 copies with ImageMagick's view of their originals.
