# A cleaned video had no picture

    Findings: new
    Status: fixed
    Test: PlaybackTest
    Found by: a model testing files as people have them, at 4498513b

**How it showed.** The second file of a recording in H.264 with open groups of pictures played nothing at the desk. A whole one showed nothing after a jump.

**Cause.** All SEI units are dropped, with the recovery points at which a decoder starts. Nothing played the copy.

**Fix.** `Playback` decodes both files. A copied track that differs is encoded again. See [the check of each copy](../decisions/newsroom-checking-copies.md).
