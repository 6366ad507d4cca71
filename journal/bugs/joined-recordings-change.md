# Of two recordings that were joined end to end, the second kept its tags or lost its sharpness

    Findings: joined-recordings-change
    Status: fixed
    Test: RecordingsTest.tagsThatWouldBeCopiedAsSoundHoldItBack, RecordingsTest.aVideoWhosePictureGrowsIsNotShrunk
    Found by: a model testing the cleaning of files, at f14d457b

**Cause.** In a WAV file of unstated length, all after the header is copied as samples, and so was the second file's artist. A video that is encoded again is scaled to its first picture's size.

**Fix.** A WAV copy is searched for tags, and the key frames of a video that must be encoded again for a larger size. Either holds the file back.

**Cost.** One more reading of each.
