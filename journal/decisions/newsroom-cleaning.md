# Cleaning builds a new file from what is known to be content

## The problem

Ordinary use of `179b17f6` gave wrong results under "Sent". [A file that was saved again arrived cut](../bugs/changed-file-is-cut.md), [a video kept its location](../bugs/cleaned-video-keeps-place.md), [a photograph lay on its side](../bugs/photograph-arrives-on-its-side.md), [a PDF lost letters](../bugs/substitute-font-loses-letters.md), and [a file's ending decided everything](../bugs/ending-decides-cleaning.md).

Most had one cause. mat2 did the work, and about 900 lines guessed afterwards what it had got wrong: a parser that imitated Poppler's recovery from errors, a comparison of contents, and repairs to office files. Each tester found one more place. mat2 also does not run on Windows.

## The design

- **One reading.** `MetadataCleaner` reads a file once. A copy is made from that reading. An original is sent only if each 32 KiB block still has that reading's CRC-32C.
- **Content decides.** No cleaner is told a name. `Format` gives the family and the ending.
- **A second JVM for each file.** `tip` has a heap of 48 MB and only the quick compiler, and ends when its heap does. The child may take 40% of the memory, has no phrase, and can be killed. Its copy comes back through a pipe, into memory outside the heap.
- **Each family is rebuilt**, and what cannot be holds the file back with its own reason.

| family | kept | by |
| --- | --- | --- |
| pictures | pixels, turned and in sRGB; of an animation, the blocks of its frames | ImageIO, TwelveMonkeys; libheif for HEIC and AVIF |
| PDF | a picture of each page, as for a screen, at 200 to 600 dots an inch | PDFBox, with JBIG2 and JPEG 2000 readers |
| recordings | picture and sound tracks; of H.264, HEVC and AV1, only slices and parameters | ffmpeg, in `/dev/shm` |
| ZIP | each member, cleaned and renamed | Commons Compress |
| office files | listed parts, and the pictures that those still show | `XmlFilter`, then the two searches that there were |
| SVG, HTML | listed elements | `XmlFilter`, jsoup |

PDFBox leaves out what it cannot draw, as Poppler did. So any complaint in its log holds the file back unless it is known to lose nothing, which is the reverse of the old list of bad messages. Letters are checked one by one.

## Options that lost

None of these was built, so the reasons are judgements.

- **Keeping a snapshot of every original** would never refuse, but takes up to 5 GB of memory, and sends figures that their owner has since corrected. **Size and date alone** cannot be read again in a browser.
- **Dropping a JPEG's segments** loses no quality. But it keeps the camera's quantisation tables, and must keep an orientation and a profile, which names a device.
- **The computer's own fonts** would draw more PDFs. They differ between computers, so they would mark the copy, and PDFBox writes its list of them to the disk. So absent Chinese or Thai fonts hold a file back.
- **Rewriting MP4 in Java** would work on Windows and need no memory, but covers one container, with a new hand-written parser.
- **Apache POI** knows no OpenDocument, and is as much a list of places. **Converting through LibreOffice** needs 300 MB more, and changes layouts.
- **Tika** for telling kinds has signatures of two bytes, which would hold back some files of random bytes.
- **Holding back every unknown kind** is the pure allow-list. It would stop encrypted containers and databases, with no advice that could be followed.
- **Cleaning an e-mail or a document's comments.** The headers and the comments may be the evidence. Only the source knows.

## Wrong guesses

- That PDFBox's `isStandard14` means one of the standard fonts. It is false once a file changes the encoding, as Ghostscript does, so Symbol was refused.
- That PDFBox draws a box with a wide border as Poppler does. It drew nothing, and an old malformed case lost its cover. The tests now compare with Poppler, and such borders are drawn here.
- That ImageIO's readers apply colour profiles. The one for PNG does not. Java also takes grey to be linear.
- That what runs in a JDK runs in the packages. Their runtime lacks `jdk.unsupported`, PDFBox logged that it could not unmap files, and every PDF was held back.
- That checksums were enough in Firefox. It keeps a file's size from when it was picked, and cuts slices to that, so a file that is saved again while it waits to be screened would be cut from the first reading on. The page now counts the bytes of the file's stream, which Firefox 153 does not cut, before and after. Both refusals were seen in Firefox, which no test drives.

## Time and size

Real processes on two cores of a busy machine, one run of each and not alternated, so only the large differences mean anything. The time is that of `MetadataCleaner.screen`, with `tip`'s heap.

| file | `179b17f6` | now |
| --- | --- | --- |
| JPEG, 10 kB | 0.8 s | 0.7 s |
| JPEG, 12 million pixels | 2.1 s | 2.1 s |
| PDF, one page | 1.0 s | 1.3 s |
| PDF, 36 pages | 15 s, 4.7 MB | 5.8 s, 7.4 MB at first |
| Word document | 3.6 s | 1.6 s |
| Workbook of 450,000 cells | held back | 5.6 s |
| MP4, 250 MB | 56 s | 4.0 s |
| MP4, 303 MB | held back | 4.2 s |
| CSV, 200 MB | 1.0 s | 0.2 s |

The worst gap was the size of a PDF, which must then be uploaded. Rounding pages that have no picture to 16 levels, together with deflate's level 6 in place of 4, made that copy 4.5 MB, and one of Chromium's 5.9 MB in place of 13.0. The two were not measured apart, and their cost in time was not measured cleanly: 12 s beside a build. Each file pays about 0.4 s for its JVM.

## What is still open

- A PDF that is malformed on purpose may be read otherwise by the source's viewer. A key with two values, which the old parser refused, is no longer seen. The cure is to show the source the copy.
- Inside an office file's known parts, what goes is still a list. Embedded EMF pictures, pivot tables and macros hold a file back. The copies were opened in LibreOffice, and never in Microsoft Office.
- Recordings and HEIC need Linux. The JPEG 2000 reader has its own licence (JJ2000), which is not Apache's.
