# A WAV file of unstated length still carried a name as sound

    Findings: wav-keeps-other-tags
    Status: fixed
    Test: RecordingsTest.tagsThatWouldBeCopiedAsSoundHoldItBack
    Found by: a model testing the fixes to cleaning, at d4811f9b

**Cause.** [The search of the copy](joined-recordings-change.md) knew only three kinds of chunk.

**Fix.** A second WAV header, and a bare ID3 or APE tag, hold it back too.

**Limit.** Other bytes behind sound of unstated length cannot be told from sound.
