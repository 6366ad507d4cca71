# A grey JPEG kept its colour profile

    Findings: new
    Status: fixed
    Test: ScansTest
    Found by: a model testing files as people have them, at 4498513b and after

**How it showed.** At 4498513b the copy of a grey scan had its profile, which may name a scanner. Once copies were checked, every such scan was held back.

**Cause.** Java gives a grey image the same type whatever its profile, so it passed for a plain one, and the writer stored the profile.

**Fix.** `Pixels.plain` keeps only its samples.
