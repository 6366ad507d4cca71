# A WebP with too few pixels was filled up with invented ones, slowly

    Findings: new
    Status: fixed
    Test: PicturesTest.aWebpWithTooFewPixelsIsRefused
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

The library's lossless decoder goes on past the file's end, and catches an exception for each symbol. The new target `cleaners` found it: 169 bytes took over 20 s. A file that is merely cut short was already refused, by its chunk's length.

**Fix.** Reading more than 16 bytes past the end holds the file back.

**What is left.** Missing pixels in a chunk that is not the last, or in a lossy picture, may still be made up.
