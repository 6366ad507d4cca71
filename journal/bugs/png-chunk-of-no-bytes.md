# A PNG with a negative length kept its cleaner busy for half an hour

    Findings: new
    Status: fixed
    Test: PicturesTest.aPngWithANegativeLengthIsRefused
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

A length of -12 made a chunk of no bytes, which was read again until the process's time was up. It was found by reading: 137,000 fuzzed inputs had missed it.

**Fix.** The length is unsigned.
