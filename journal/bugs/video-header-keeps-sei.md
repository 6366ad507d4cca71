# A cleaned recording kept its encoder's words, and what was trimmed off

    Findings: K23
    Status: fixed
    Test: RecordingsTest
    Found by: a model reading the design, at bac96f4a

**How it showed.** An HEVC copy had x265's version and system. One that was trimmed without encoding stored 25 frames and played 10.

**Cause.** `filter_units` filters packets, and not the track's header. An edit list hides frames, and copying keeps them.

**Fix.** `CodecHeaders` rewrites the header in the scratch copy, and the header of the result is checked. A track with packets that are not played is encoded again.

**What failed.** `hevc_metadata`, and `hevc_mp4toannexb` with `extract_extradata`, both left the message in ffmpeg 5.1.

**Cost.** Two more runs of ffprobe. A trimmed video takes as long as encoding it does, and becomes 8-bit H.264.
