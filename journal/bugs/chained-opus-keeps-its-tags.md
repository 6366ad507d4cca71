# A chain of Opus streams kept its tags

    Findings: new
    Status: fixed
    Test: PlaybackTest
    Found by: a model testing files as people have them, at 4498513b and after

**How it showed.** Two Opus files in a row, with the same serial number, were called cleaned. The copy had the second one's artist, title and place. A chain that changes its codec lost all but its first part, and was called cleaned too.

**Cause.** ffmpeg 5.1 hands on the later headers as packets of sound, and Opus was copied. The decoder skipped them in both files, so both sounded the same. At a change of codec ffmpeg stops reading, and still succeeds.

**Fix.** Sound is copied only if every packet of the copy decodes. Otherwise it is encoded again. A chain that ffmpeg cannot follow is held back.
