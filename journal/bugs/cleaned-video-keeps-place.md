# A cleaned video kept its location

    Findings: new
    Status: fixed
    Test: RecordingsTest

**How it showed.** Coordinates in a caption track, as drones record them, and a cover picture's EXIF reached the desk in a file that was marked cleaned.

**Cause.** mat2 copies every track.

**Fix.** Only picture and sound tracks are kept, and of H.264, HEVC and AV1 only the units that hold pictures. See [the decision](../decisions/newsroom-cleaning.md).
