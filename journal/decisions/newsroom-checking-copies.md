# Check each copy before it leaves

**Problem.** Each round of testing found another file whose copy lost or leaked something, with the verdict "cleaned". Nothing looked at the result.

## What is checked

| kind | structure | content | if it fails |
| --- | --- | --- | --- |
| recording | `RecordingStructure`: lists of MP4 boxes, Matroska elements, tags and side data | `Playback`: both files are decoded | a copied track is encoded again; an encoded one is held back |
| still picture | `PictureCheck`: lists of chunks, segments and TIFF tags | the copy is decoded again; the reader's warnings count | held back |
| PDF | `PdfStructure`: a list of keys, no text, and the segments of each JPEG | `PdfComplaints`, `PdfPictures`, `PageScale` | drawn finer, or held back |

Animations were already built from a list of blocks. Office files are compared with LibreOffice only in `verify/office`.

## Options

- **Decode all of a copied track.** Its slices are the original's bytes, and 5 GB of 4K would take longer than the 30 minutes that a file may (an estimate).
  So all packets' key flags are compared, three jumps are tried, and only the first 2 billion pixels are decoded.
- **Jumps alone** missed open groups with one reference frame, because ffmpeg guesses a recovery point there, which other players need not. The key flags find those.
- **Keep only the recovery point among the SEI messages.** That would spare camcorders' files a new encoding, but ffmpeg filters only whole units. Not built.
- **Blank the colour profile in place.** Its length would stay. The movie box is last, so it is written again without it.
- **A second renderer for PDFs.** Poppler would be a new dependency on every system. PDFBox compared with itself finds nothing. Not built, so a page that PDFBox misdraws in silence still passes.
- **Keep every picture's own pixels on a PDF's page.** A logo of 2,400 pixels would make each page 100 million. `PrintInPicture` counts the strokes that survive shrinking instead.
  Its first version took a fractal for print, and a page grew from 0.5 to 8.7 MB. It now asks for light, pale paper. It was not tried on real photographs, of which bare branches against a white sky may pass for print.

## What the checks found by themselves

- A video with an odd side lost its last row to the padding. It is now stretched by a pixel.
- A variable frame rate was made constant when encoding again, by dropping and repeating pictures.
- A rotation that only an SEI message states was lost. Such a track is now encoded again.
- Half of a TIFF file became a "cleaned" file with no page. A CMYK JPEG with an RGB profile became grey stripes. Signed samples were clipped.
- The log of PDFBox's font library was not heard at all.

## Cost

One run each, on three busy cores, with files made by ffmpeg, ImageMagick, cairo and LibreOffice. No file from a real phone or scanner was at hand.

| file | before | after |
| --- | --- | --- |
| 4 s of sound | 0.4 s | 0.6 s |
| 4 s of H.264, HEVC, VP9 or AV1, copied | 0.5 s | 1.5 s |
| 4 s of MPEG-2, DV or ProRes, encoded again | 1.1 s | 2.0 s |
| 20 s of full HD, 41 MB | 2.0 s | 8.0 s |
| 80 s of full HD, 165 MB | not run | 12.5 s |
| a manual of 36 pages | 2.2 s | 2.1 s |
| a photograph with a point for each pixel | 7.3 s | 1.2 s |

## A second pass, with other people's files

About 700 pictures, 290 PDFs, 85 office files and 110 recordings were cleaned. Most of the pictures and documents are test data from Debian's packages, and a few come from real phones and scanners.
Pictures and PDFs were compared with ImageMagick's and Poppler's view of their originals, and recordings by ffprobe's description. What was wrong has its entries in `journal/bugs`. These were seen and left:

- An interlaced video that is encoded again is marked progressive, so players no longer hide its combing.
- HDR video that is encoded again has 8 bits, and sound that changes its rate midway keeps the first rate.
- Two WebM files in a row keep all their packets, but the copy states only the first one's length. What players make of it was not examined.
- A copied video is still decoded for only its first 2 billion pixels. No file was tried that is longer.
