# Ordinary scans were held back for a harmless complaint

    Findings: new
    Status: fixed
    Test: ScansTest, DrawnPagesTest
    Found by: a model testing files as people have them, after the check of each copy was added

**How it showed.** Nearly every uncompressed TIFF file with several strips was called damaged. So were a JPEG with an unreadable Exif segment, and a PDF with a bitmap font that names a base encoding.

**Cause.** Every warning of a reader that is not known to be harmless holds a file back. The TIFF reader warns of each last strip that is shorter than the others.

**Fix.** All warnings in the sources of the TIFF and JPEG readers were read, and the harmless ones listed. `TiffSamples` counts a page's bytes itself. A JPEG with 16-bit quantisation tables is still held back, since the reader drops their high bytes.
