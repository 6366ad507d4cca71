# A damaged JPEG 2000 picture keeps the cleaner busy

    Status: fixed
    Test: EndlessDecodingTest.aJpeg2000PictureWithADamagedPacketIsHeldBack
    Found by: the fuzz target `cleaners`. It is in 4498513b too

**How it showed.** A picture of 277 bytes had no answer after 25 seconds. The cleaning process was killed after 30 minutes, and the file was then called too large.

**Cause.** The decoder stays in one loop of `PktDecoder.readPktHead`, and reads nothing more. The first guess was that it counted ones beyond the end of its input, but a guard on the input changed nothing.

**Fix.** The decoder gets 3 s of its own thread's CPU time, and 30 µs for each pixel, also inside a PDF. Beyond that the picture is held back as damaged.

**Cost.** A damaged picture of many pixels still takes minutes to refuse. Other decoders have only the 30 minutes. The packages gain the module `java.management`.
