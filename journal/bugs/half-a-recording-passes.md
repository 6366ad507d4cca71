# Half of a recording passed for a whole one

    Findings: half-a-recording-passes
    Status: fixed
    Test: RecordingsTest.andSoIsHalfOfAnyRecordingThatStatesItsLength
    Found by: a model testing the cleaning of files, after ca6302b1

**How it showed.** The first half of a file in any of ten containers, such as WAV, FLAC, MP3 or AVI, was called cleaned. Its copy had a new header, so the journalist could not tell either.

**Cause.** The cleaner listened for ffmpeg's complaints, and ffmpeg makes those only of MP4 and Matroska.

**Fix.** A recording is held back if it has fewer bytes than its container states (RIFF, CAF, ASF, an Ogg page), or if its copy is over half a second shorter than its header says (FLAC, MP3, AIFF, RF64, FLV, MXF). The lengths that programs write to a pipe count as unknown.

**Limit.** MPEG streams, raw AAC, AMR and MP3 without a Xing header state no length, and an Ogg file may be cut between pages. A piece of one is a valid file, and its copy plays what the source's own file does.

**Cost.** Two more runs of ffprobe for some kinds. The file of a recorder that crashed must be exported again first.
