# A cropped picture in an OpenDocument file showed another piece after cleaning

    Findings: cropped-picture-moves
    Status: fixed
    Test: PicturesTest.aPictureInADocumentKeepsItsResolution
    Found by: a model testing the cleaning of files, at f14d457b

**How it showed.** The right half of a scan at 300 dots an inch was cropped off. The journalist's page showed most of it.

**Cause.** The crop is a length, measured by the picture's resolution. The new picture had none, so viewers took it for 96.

**Fix.** A PNG, JPEG, BMP or TIFF picture inside a document keeps its resolution. One that is attached by itself still loses it.

**Cost.** That number is no longer removed. The picture's size on the page mostly told it anyway.
