# A cleaned recording kept what players leave out

    Findings: new
    Status: fixed
    Test: RecordingsTest
    Found by: a model testing the clients, at ca6302b1

Each was seen with the cleaning process alone, in files that ffmpeg made.

| what left | fix |
| --- | --- |
| The edges of a video that was cropped without encoding, by its codec's header | It is encoded again if its first frames are stored 16 pixels or more wider or higher than they are shown |
| A second sound or picture track, such as a screen recorder's microphone, or an only one that is switched off | The source is asked, since it may be the evidence |
| Half of a Matroska file, as if it were whole | It is held back, as half an MP4 is |

**Cost.** One more run of ffprobe for each video that is copied.

**Left.** A track whose volume is 0 in an MP4's header, which ffprobe does not show.
