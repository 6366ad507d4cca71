# Copied AAC kept its encoder's version

    Findings: new
    Status: fixed
    Test: RecordingsTest.noEncoderSignsTheCopy
    Found by: a model reading the design, at bac96f4a

**How it showed.** `Lavc59.37.100` was in the cleaned copy.

**Cause.** Frames of AAC have fill and data elements, and were copied as if they had none. AC-3 has the like.

**Fix.** Both are encoded again.

**Cost.** One more generation of loss, and the time to encode the sound.
