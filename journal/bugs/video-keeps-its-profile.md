# A cleaned video kept its colour profile

    Findings: new
    Status: fixed
    Test: PlaybackTest, RecordingStructureTest
    Found by: a model testing files as people have them, at 4498513b

**How it showed.** A name and a serial number in a video's ICC profile reached the desk, in MP4, MOV and ProRes that was encoded again.

**Cause.** ffmpeg keeps a profile as side data, which `-map_metadata -1` leaves, and nothing looked at the copy's boxes.

**Fix.** `Mp4Boxes` cuts the profile out, and holds back a copy with any box that is not listed. See [the check of each copy](../decisions/newsroom-checking-copies.md).
