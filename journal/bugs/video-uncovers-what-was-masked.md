# A cleaned video showed what was masked or cropped away

    Findings: new
    Status: fixed
    Test: RecordingsTest
    Found by: a model attacking the fixes, at ab84fad5

**Cause.** Nothing looked at an alpha plane, or at a crop in the container. And up to 15 rows that the codec's header cut off counted as padding, at any edge.

**Fix.** The source is asked about a video with an alpha plane, a smaller clean aperture or Matroska's `PixelCrop`. The last has no test. One that is cut at the top or the left is encoded again.

**Cost.** An MP4 or QuickTime file is read once more. A video with padding, as 1080p has, takes one more short run of ffmpeg.
