# A damaged JPEG 2000 picture held the cleaner

    Findings: jpeg-2000-holds-the-cleaner
    Status: fixed
    Test: PicturesTest.aJpeg2000PictureWithADamagedWidthIsNotOpened
    Found by: the fuzzer's target `cleaners`, at 4a8a884f

**How it showed.** The fuzzer's input was not kept. Of 1,200 changes of one byte in a picture's headers, four took over 5 s, all in its width or height.

**Cause.** The decoder makes tables for every tile that the header claims, here tens of millions, before it tells the size that the cleaner checks.

**Fix.** A picture, alone or in a PDF, is held back unread if it claims more tiles than the standard allows or its bytes can hold.

**Limit.** One in an encrypted PDF, or behind a second filter, is bounded only by the cleaning process's memory and its 30 minutes.
